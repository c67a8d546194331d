# Finding the network after every guard has left

After all 3 guards left, devices failed 60 of 60 reads, and 3 releases fired. At 10% churn an hour, all 35 addresses that a device
tried were gone after two days with probability 80%. The rejected options were reasoned about, not built.

| Option | Result |
|---|---|
| DNS names | Rejected: a lookup shows the use of Tiwa to a resolver, and a registrar can be compelled |
| **Stable addresses that groups sign** | Chosen. Their machines are the first choice as guards, so they hold no records |
| Asking only former guards | Not enough: promoted guards were storage peers in the device's epoch |
| **Asking storage peers last** | Chosen. Such a peer sees the address, so the client then sends it no request |
| Avoiding every contacted peer | Rejected: 3 of one committee would block a check-in. The client avoids 2 |
| Avoiding them for hours | Rejected: one further faulty member would block a check-in past the grace period. It lasts 60 s |
