# A client's compact view

**Problem.** At 4,000 peers and 65,536 shards a client held 2.6 MB of rows, each of which lasts 33 minutes. A returning device downloaded
nearly all of it before it could check in, which takes 55 s at 384 kbit/s, and started again after any interruption.
