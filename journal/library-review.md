# Library review and fuzzing

A model that wrote none of the code read it against the source of the libraries in `Cargo.lock`. This is
model-reviewed, not audited. Figures are measured unless marked as computed.

## Faults found and fixed

| Assumption | What the library does | Fix and test |
|---|---|---|
| Malachite's driver is live with 4 faulty authorities | The defence against *hidden locks* is in Malachite's engine (`HIDDEN_LOCK_ROUND`), which Tiwa does not use. Faulty authorities that show a quorum of prevotes to two honest ones in turn stop the log, and so all repair | A `Lock` message to the next proposer. `hidden_lock.rs`: no decision in 40 rounds without it, a decision in 3 rounds with it |
| Decoding with postcard is safe because memory is linear in length | A release message of 6 bytes occupies 192, so one 72 MiB message from any peer took 2.3 GiB, and one 48 MiB feed reply 1.3 GiB at a recipient (both computed) | `memory_limit.rs`, on handoff messages, feed replies and directory updates |
| An envelope from a guard is small | `age` parses its header again after each line. Members and guards checked the length, but a recipient did not, so a guard and one member could hang its scan | `Envelope::open` checks it |
| A store that lost commits stays marked | Recovery deleted `last-commit`, the only evidence, before copying. After a crash or a full disk, the store opened as intact and vouched for absent records | The marker is synced first. Tested |
| What SQLite reads after a restart is durable | WAL recovery syncs nothing, so a commit that a killed process wrote but did not sync could be used, and then lost in a power cut | Opening a directory syncs its files. `store_syncs_the_files_of_a_killed_process_before_it_is_used` |
| Syncing a file makes its name durable | POSIX requires a sync of the directory. Seeds, group keys, issuer keys and a new vault's parent directories lacked it | They sync their ancestors. The other tests of `syncs.rs`, which log each sync |
| Only ring and entry links use QUIC | The other side chose. It could make 33 streams each buffer a 72 MiB message | Other purposes are refused |
| A proposed link rate is checked before use | `tick_ms = 0` in a proposal file divided by zero first | Checked first. Tested |

Options for hidden locks: Malachite's engine broadcasts the block from round 10. Sending it only to the next
proposer takes one message instead of 12, so it can start in round 1, and costs nothing in round 0. From round 13,
a failed round also waits for its timeout, so that every honest lock arrives before the proposal.

Options for memory: a count limit on each list multiplies in nested lists, and a new field can lack one. A budget in
every `decode` would also apply to the lab's large traces. So one budget of 128 MiB covers each large message.
Allocator and B-tree overhead is not charged, and can roughly double that (computed).

## Assumptions that hold

| Library | Checked |
|---|---|
| Malachite 0.8.2 | Its thresholds equal ours for every set size. Each input that makes `process` fail or assert (another height, an unknown voter, a second proposer, a late prevote round) is filtered first. The driver and our vote store both keep a voter's first vote. A decision names its proposal's round |
| SQLite 3.55.0 | The durability pragmas are in effect (now tested). A new WAL's first sync also syncs the directory. No second descriptor of an open database is closed, which would drop its lock |
| rustls 0.23.49 | The handshake signature is checked against the pinned raw key. Only X25519MLKEM768, with no tickets and no early data (now tested). Keys are updated before AES-GCM's limit |
| quinn 0.11 | Addresses are validated by a retry. Without its `bloom` feature it sends no tokens that could link connections |
| hpke 0.15.3, and our KEM on aws-lc | Both reject a zero shared secret, and hash the encapsulated key's exact bytes, so a second encoding of a point cannot pass the replay filter. Each context seals once. A complaint reveals a key that only one dealer used. Private keys are zeroized |
| age 0.13.0 | The header's MAC commits to the file key, so all recipients get one grant. Low-order points are refused in addresses and stanzas. No scrypt identity is offered, so a sender cannot choose a work factor |
| blind-rsa-signatures 0.18.0 | It checks that a message is coprime to the modulus, blinds the base when signing, and checks the result against a faulty CRT. The deterministic variant needs unpredictable messages, which serials and record IDs are |

**RUSTSEC-2023-0071** names the pinned `rsa` 0.10.0-rc.18, but its attack gains nothing here. It recovers the result of a
private operation from timing. The issuer checks ranges and charges before its first private operation, and returns every
result. Against key recovery this version has base blinding and `crypto-bigint`'s constant-time exponentiation, but not
the exponent blinding of 0.10.0. No timing was measured.

## Left

- If the sync after overwriting a key slot fails, the retry sees zeros in the page cache and writes nothing. The key
  can stay on disk until a later start reads it back and erases it again.
- `StdRng` derives blinding factors, and may change with `rand`. A retry across such an upgrade pays again.
- Row IDs have 48 random bits. A collision is handled as damage, about 3 times a year in the target network (computed).
- No test cuts power under a real file system.

## Fuzzing

[Fuzzing](../docs/fuzzing.md) describes the targets.

- The state machines cannot be cloned, so a case replays a recorded run. A fresh machine would ignore most messages.
- Disabling signature checks under `cfg(fuzzing)` would put a bypass in product code, and report faults that need a
  forged quorum. The targets sign again instead.
- `libfuzzer-sys` enables `cc/parallel`, which rebuilds AWS-LC and SQLite, so the script builds it outside the workspace.

With only libFuzzer's own mutations:

| Fault | Result |
|---|---|
| Planted: no check of the hop index | Found after 791 inputs |
| Planted: `.` accepted as a file name | Found after 15,968 inputs |
| Planted: a panic on a signed dealing that does not decrypt | Missed in 4,863 inputs. Flipping one bit of that dealing did trigger it |
| The real division by zero above | Missed in 62,436 inputs to the two targets that reach it |

Two thirds of the mutations now come from the seeded fuzzer, which mostly changes one field and keeps the rest aligned.
The two missed faults were not tried again after that.
