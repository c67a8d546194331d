# Reads during a handoff: the model check

**Problem.** A sealed shard refuses reads, for 88 s at p99 in a run of 4,000 peers, and for as long as the directory is stalled. The restart
after the activation is also the largest leak. The plan is that sealed members answer reads. **The product does not do that yet.** This entry
records the model that precedes it, `crates/tiwa-lab/src/model/sealed_reads.rs`.

**Why a new model.** The register's model keeps only the active configuration and treats members as interchangeable. Both rules depend on which
peers continue, so this one keeps 3 configurations, and starts from every overlap of their 5 honest members.

**Result.** With 4 liars and 2 handoffs no read is stale, in 675,680 states, and some reads complete only through sealed replies. With 5 liars one is stale.
Each of these omissions also gives a stale read:

| Omitted | Rule |
|---|---|
| The 7 replies match | No write-back |
| A sealed member accepts no commit | Existing |
| A seal counts only for the target that it names | 1 |
| A reader counts no member that a counted reply lists as outgoing | 1 |
| A member stops answering before a receipt in a later configuration | 2 |
| The same, before a read reply | 2 |
| The same for all records, when it seals a later configuration | 2 |
| A restarted member answers no sealed read | 2 |

**Not covered.** Handoffs with 5 or 6 seals, unconfirmed records, reclaiming, shares and splits. A vote is treated as a receipt. A quorum's
replies are one step. The first two of these, and the simulator, must come before the implementation.
