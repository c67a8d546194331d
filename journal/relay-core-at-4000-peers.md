# The relay core at 4,000 peers

## Questions

One 32-core machine carries about 128 peers, and has neither real loss nor machines of different speeds.

1. What does a read wait for while a machine with relays and guards is lost at peak? The [earlier run](relay-core-at-320-peers.md#a-machine-cut-off-again) was flawed. This needs the same 20 machines, and rehearses the next question's procedure.
2. Do machines that are loaded as in the full-size run stay below their limit of packets, and up to which link rate? A tenth of that run, 400 peers on 25 machines, has the same peers on each machine and the same leaves on each relay.
3. Does the core carry the target's peak on 4,000 peers, and where does a read's time go there? 307 relays, 500 guards, 300,000 clients and 13 departures in two minutes need 250 machines.
4. The first such run was limited by packets, and by relays that waited for a core. Do longer ticks, or a higher priority for the link threads, leave enough room? Each variant needs the 25 machines of question 2.
