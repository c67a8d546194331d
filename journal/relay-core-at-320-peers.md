# The relay core on 20 machines

## Questions

One 32-core machine cannot answer these. It has no real loss, no network card and no machines of different speeds, and it carries about 128 peers.

1. The link loop sends datagrams of about 1,250 bytes, whatever the MTU. Can an 8-core test machine's virtual network carry those of 16 peers? This needs 4 machines.
2. Where does the time go on the core, at the 320 peers of the earlier figures, and which part is the next bottleneck?
3. With 3 of those 20 machines starved, the rings collapsed. Does the core?
