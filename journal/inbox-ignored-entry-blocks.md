# `inbox` ignored the disk space limit for a directory of many small files

Found by a model tester: 60,000 files of 3 bytes left 865 MiB free instead of 1 GiB.

**Cause.** The reservation counted the stream's bytes, and not the block that each entry takes.

**Fix.** Once the listing is decoded, the reservation grows by one block of the output volume for each entry. An estimate from the listing's length was rejected, since it would be up to 10 times too high.

**Test.** `release_reserves_a_block_for_each_entry_of_its_directory`.

**Cost.** Such a release is deferred only after its chunks are downloaded.
