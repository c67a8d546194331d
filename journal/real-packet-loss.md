# Real packet loss

## Question

The emulator stalls a stream for each lost segment, but has no congestion window, pacing or lost
acknowledgements. Is it kinder than real TCP? One machine cannot tell, because its kernel has no
`netem`. The smallest answer is one machine for each of 16 peers, one for the clients, and one for an
emulated run of the same workload.
