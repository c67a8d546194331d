# Model-checking the handoff

## Problem

The register and the handoff had been reviewed only on paper. The model is `crates/tiwa-lab/src/model/`, on `stateright`. It was written before the handoff code, but an overloaded machine delayed its first run until after that code was written.

## Options

| Option | Assessment |
|---|---|
| Nine actors and a network of messages | Not tried: about 20 local states give 20^9 member states before any message. |
| Sorted honest members, liars as a counter | Chosen. A liar's best move against safety is to acknowledge everything and report nothing. |
| One action for each seal and each manifest | Not needed. A sealed state is final, so choosing any permitted set of seals at activation covers competing manifests. Writes that finish late in the old configuration are one flag for each version. |

It covers one record, two writers that may stop at any step, write-backs, rollbacks, the path with 5 or 6 seals, and two handoffs. `Unconfirmed` is a terminal state. Late seals, erasure, liveness and cryptography are covered only by the simulator.

## Results

No stale read and no lost update in these settings. The three tests took 19 s on an overloaded 2-core VM.

| Faults | States |
|---|---|
| 4 liars | 22,818 |
| 3 liars, 1 rollback | 138,296 |
| 2 liars, any removals | 42,381 |
| 4 rollbacks, any removals, one writer | 16,671 |

The first run reported a lost update. The model was wrong: it let every unsealed member sign a late receipt, even one that had committed a higher version.

Each of six planted defects breaks a promise: serving after the seal, 6 seals without removals, no write-back, a receipt below a staged version, accepting a commit that no manifest carried, and trusting 5 or 6 seals of restarted members.

What it showed about the design:

- **An owner's signature is not enough after a handoff.** A liar that keeps an uncarried commit can later replace a saved version with it. Clients therefore need evidence that a commit was carried.
- **A member that declares an empty store can count as removed.** Otherwise 3 wiped members would block a shard for ever. It is safe with 4 liars, because every honest unremoved member must then seal.
- **The budgets are tight.** A stale read exists with 4 liars and 1 rollback, and with 3 liars and 5 seals.
- **The rule of 3 never-restarted seals does not extend the budget against liars.** With 5 seals, 1 liar that claims never to have restarted and 2 rollbacks give a stale read. Without liars it holds with 4 rollbacks.
