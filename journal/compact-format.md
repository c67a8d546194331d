# Packing messages into cells

## Problem

One link carried 2.35 bytes for each useful byte. Every message was rounded up to cells of 1,180 bytes, so a read request of 116 bytes and an acknowledgement
of 8 took one each, and every backward cell had four tags.
