# A recovered store installed its manifest again

Found by a model tester on real processes, in the recovery that keeps every intact row. The write-ahead logs of 9 members were
truncated to a point between their signature on a manifest and its installation. After their recovery, a read returned an old
version with exit code 0. `2af9775` refused it.

Recovery drops the tenure, the row that lets a seal be complete. These stores still had the signed manifest and its shares, so each
member installed it as a restarted signer does, and wrote a new tenure.

Recovery now adds a row to each configuration that has a manifest. A later incarnation installs such a configuration without a
tenure, so it deals but vouches for nothing. Dropping the shares instead was rejected, because they may be the last ones.

`recovered_stores_confirm_no_version_from_before_their_damage` runs the case with and without the row.
`recovered-store-dealt-nothing.md` has the faults that the row caused or left.

**Cost.** A recovery that loses rows adds one row to each such configuration. A member that had really only signed the manifest then
counts as incomplete too, so with 3 of them a shard can stay unconfirmed although no write was lost.
