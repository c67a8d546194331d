# Large files and slow links

## Problem

A record holds 2 MiB. A reporter has 500 MB, sometimes a 384 kbit/s link that drops, and a check-in that must not wait behind the upload. Only the chosen design was built. Figures are calculated unless they are marked as measured.

## Chunk size

A write sends about 2 bytes for each byte of content, and an interrupted chunk starts again.

| Chunk | Upload at 384 kbit/s | Records and tokens for 500 MB | In flight for 50 Mbit/s at 1.3 s a save |
|---|---|---|---|
| 64 KiB | 3 s | 7,630 | 62 |
| **512 KiB** | 22 s | 954 | 8 |
| 2 MiB | 87 s | 239 | 2 |

A size that follows the uploader's link would reveal that link, and would not suit the reader's. No fixed window works: 8 chunks fill the fast link, but on the slow one a second chunk waits 22 s, and an operation stalls after 20 s. So the window starts at 1 and follows the latency.

## Keys

A chunk's keys derive from a random upload secret, its index and its hash, so a resumed upload never changes a chunk that an unacknowledged root may hold. The root has the upload secret until a release is set. Deriving it from the seed would leave a fired release deletable. A flag at the members would cost a write for each chunk. The price is that released chunks are never reclaimed.

Counterexamples that a model found on paper, and the rules in `chunk_ledger.rs` that follow:

- A root with an unknown outcome can surface later. Only a later saved write makes its chunks unused.
- Another device can replace that root and delete its chunks. An upload resumes only if the record is unchanged or is its own root.
- A ledger from a backup lists live chunks as abandoned. Deletion first reads the latest root.

## Check-in priority

Starting no new chunk is not enough, because 22 s of requests are already in socket buffers. A transfer has its own connection, polls a file lock every 50 ms, and closes the connection when a check-in takes the lock. It loses the chunks in flight.

Measured with the dev profile on 2 loaded cores, through a proxy with 384 kbit/s, 80 ms and a 0.5 s queue: a check-in took 3.9 s on an idle link, and 4.3, 17.0, 4.3, 3.4 and 3.4 s during an upload. The cause of the 17 s is unknown; the three traced runs did not repeat it.

## Unfinished downloads

The first version appended plaintext to a `.partial` file beside the destination. On a slow link that file exists for hours, and `wipe` could not find it.

| Option | Outcome |
|---|---|
| List the partial files in the state | `wipe` has no passphrase, so the list would be plaintext, and so would the content until then |
| Encrypt it beside the destination | Unreadable, but it survives a wipe, and nothing expires it |
| **Encrypt it in the state directory** | Chosen. A single file now also needs twice its size on disk |

Decryption still needs a temporary directory beside the destination, for an atomic rename. A symbolic link in the state directory lets a wipe find it after a crash.

## Lost chunks

Skipping a missing chunk was not enough, for two reasons that reading the code showed. The listing is at the end of the stream, so the last chunk was a single point of failure. And a chunk whose committee is down was retried first, so it filled the window and blocked every later chunk; a failed job now goes last.

| Second copy of the listing | Outcome |
|---|---|
| In the root | Up to 16 MiB does not fit, and `ls` on a new device downloads every root |
| At the start of the stream | Costs no token, but one added file shifts every chunk, so an interrupted upload starts again |
| **In chunks of its own** | Chosen. One more record for a directory over 512 KiB, read only after a loss |

The intact files never go to the requested path, where a script or `inbox` would take them for the whole directory.

Run once with the outage timeout lowered to 45 s: after 3 storage peers and the directory's quorum were killed during a download, `get` saved 5 of 8 files intact and named the other 3.

## Wrong guesses

- A retry was assumed to cost one chunk. Measured: a retried chunk was still sending after 26 s, and a 1 MB upload with 2 outages and 2 check-ins had not finished after 100 s. By reading, the retry has the same version counter as its staged predecessor and is preempted half of the time. Retries now use a higher counter. The gain is not measured.
- Refusing `--proxy` in `tiwa peer` also stopped local clusters, whose peers inherited `TIWA_PROXY`.
- The random delay of a check-in followed its reads, which still arrived together. It now precedes them.
- A blank device stopped at the first unavailable catalog entry, and sent no check-in for later names.

## Open

- One lost chunk loses a whole file, however large. Parity chunks would prevent that.
- `inbox --watch` does not scan during a download.
