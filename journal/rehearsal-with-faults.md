# A rehearsal of the full-size faults on 320 peers

## Questions

The [second full-size run](relay-core-at-4000-peers.md#the-second-run) failed, and its causes were since changed in simulation and on one machine. One machine has neither real loss nor hosts that fail together.

1. What are the read and save latencies at peak under real loss now?
2. Does the network return to them within a minute after a host's power loss, a storm of releases, a partition of a fifth of its peers and twice the peak? No run on several machines has had a partition.
3. Does every step of the full-size procedure work, up to reading the records back?

320 peers on 20 machines are the smallest network that has the rules of a large one, and 16 peers on each machine. The budget allowed one run of 12 minutes, and none at full size.
