# After one payment file on slow links, only empty blocks committed

**Found by** a model tester.

**Symptom.** Seven honest validators with 5 Mbit/s uplinks got 100,000 rows from six firms. They then committed an empty block every 30 s, and no row executed, with the client gone.

**Cause.** Pools forgot a batch after 10 s, which was less than one height, and entry nodes then sent it again. So no block's batches were ever everywhere at once.
In the simulation the validators sent 1,017 MiB on the broadcast channel in 300 s, for a backlog of 4 MB, and committed none of it.

**Fix.** A pool keeps a batch for at least 8 heights too. An entry node does not repeat a delivered batch before then, even after lost rounds. What a link has carried is therefore never lost.

| Uplinks | Simulated, 500 batches: before | After | Real processes: the whole file, and then another firm's row (one run each) |
|---|---|---|---|
| 2 Mbit/s | None in 300 s | 61 s | |
| 4 Mbit/s | | | 81 s |
| 5 Mbit/s | None in 300 s | 22 s | 59 s |

Smaller blocks in late rounds were not needed: a slice names its batches by key.

**Cost.** With heights of over 1.25 s, a batch that no block takes stays longer in the pool, within the same limit of bytes.

**What remains.** While the backlog spreads, a height can take about as long, reads can get `NODE_BEHIND` because their barrier waits behind it, and honest proposers
whose blocks arrive late can be demoted. Two firms were in each real run.

**Test.** `TestBacklogOfSeveralFirmsOnSlowLinksDrains`.
