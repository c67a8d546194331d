# Recovery dropped readable pieces

**Found** by a model tester. After one zeroed page of `pieces_by_key`, a recovered peer held 0 pieces and reported
`has_all_shares`. After 6 such peers, 7 of 8 reads failed.

**Cause.** Recovery listed pieces only through that index, and stopped at its first error. The copied states kept their
`stripe_mask`, so no handoff fetched the pieces.

**Fix.** Recovery [reads the table's pages](transient-read-errors.md) and uses no index. It then clears the bit of each
piece that the new database lacks.

**Tests.** `zeroed_page_loses_only_its_own_rows` zeroes every page in turn.
`handoff_restores_the_pieces_that_a_recovered_store_lacks` checks the repair.

**Cost.** A recovery reads each record's state once more.
