# The relay core on 20 machines

## Questions

One 32-core machine cannot answer these. It has no real loss, no network card and no machines of different speeds, and it carries about 128 peers.

1. The link loop sends datagrams of about 1,250 bytes, whatever the MTU. Can an 8-core test machine's virtual network carry those of 16 peers? This needs 4 machines.
2. Where does the time go on the core, at the 320 peers of the earlier figures, and which part is the next bottleneck?
3. With 3 of those 20 machines starved, the rings collapsed. Does the core?
4. What do reads see at peak while every disk is slow, and while a machine with relays and guards is cut off?

## Small datagrams saturate the test network

64 peers on rings ran on 4 machines, with MTU 9000, 0.5% real loss and the new link loop. Read p50 was 0.9 s at a third of the peak, and 5.2 s at the peak. The product was not the limit:

| A machine's virtual interface | A third of the peak | Peak |
|---|---|---|
| Sent (Mbit/s) | 130 to 160 | 590 to 990 |
| Sent (1,000 packets a second) | 12 to 16 | 55 to 91 |
| Dropped at its queue (1,000 packets a second) | 0 | 4 to 31 |

The tunnel is one process, which used up to 97% of a core. The earlier transport had sent packets of up to 9,000 bytes. Padded links now probe for a larger MTU too, which changes nothing at 1,500 bytes.
So the runs below flatter the cost of a packet, as the earlier ones did. Two of these 4 machines also lost 43 and 54% of their CPU time to other tenants.
