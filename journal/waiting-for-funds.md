# Waiting for funds

## Problem

A payment that arrived a second before its funding failed for good, and used up a reference that the firm may be unable to change.

## When rows are released

| Option | Why not |
|---|---|
| At each credit | Every plain row pays for a check, a batch's outcomes are no longer adjacent, and the block's time is unknown |
| At the start of the next block | Off the critical path, but a second later, and again without the block's time |
| **After the last batch, as closing outcomes** | Chosen. It also gives an expired group an outcome. A plain row of the same block can take the funds first |

A group is in one queue, that of the account which blocks it. In all of its accounts' queues, one seller without bonds would stop every later trade
of the buyer's cash account.

The rule is declarative: retry the oldest head that has its needed balance. So the list of accounts to examine is no replicated state, and any superset gives the same result.

The first budget was a total for the block, which two firms could use up. Each firm now also has an equal share beyond it.

## The state

The root must cover up to 65,536 rows a firm, speculative executions must not disturb each other, and a snapshot must not copy them.

| Option | Why not |
|---|---|
| In the directory | It is hashed whole for each block that changes it |
| A sum of entry hashes | At 256 bits a faulty peer could forge a snapshot with the same sum |
| A list for each height, as in the reference window | One long wait keeps its whole height alive |
| **Persistent radix trees with a Merkle root** | Chosen. One structure serves deadlines, queues, references and trades, at about 750 bytes a row |

## Cost

On a shared 32-core machine at a load of 17 to 69, with `GOMAXPROCS=2`. A block has 15,000 rows.

Plain rows (`BenchmarkBlock`, ns a row, eight alternating runs): 1,286 to 1,515 before, median 1,438; 1,244 to 1,505 after, median 1,419.

`BenchmarkWaitingBlock` has 4,500 waiting rows, 4,500 credits and 4,500 releases a block. Finishing a plain block takes 11 ms.

| Version | Finishing, rows wait 2 blocks | 60 blocks | Slices, 2 and 60 blocks |
|---|---|---|---|
| First | 44 ms | 76 ms | 31 and 70 ms |
| A flag marks accounts with a queue | 42 to 47 ms | 62 ms | 30 and 65 ms |
| **Heads found and entries hashed while slices arrive; index deletions left to the next block** | 24 ms | 23 ms | 49 and 101 ms |

I had guessed 0.15 µs for a tree lookup. It was about 0.4, nearly all cache misses, and the flag alone removed too few of them.

End to end (`zuvaro bench`, 15,000 a second, three alternating runs), p99 of the rows that do not wait:

| Validators on one machine | Nobody waits | 30% wait |
|---|---|---|
| 4 | 1,036, 1,032, 1,038 ms | 1,079, 1,077, 1,068 ms |
| 16 | 1,057, 1,063, 1,064 ms | 1,137, 1,123, 1,139 ms |

The rate holds, but the goal of an unchanged p99 is missed by 4% and 7%. With 4 validators a block is decided at the same time, 14 ms after its own, and
confirmed at 44 ms instead of 22. The rest arises after the confirm and was not profiled. Finishing overlaps the votes, so slower votes should hide it; that was not measured.

## A flood of waiting rows

One firm kept its queue full of rows that waited on many accounts and expired together. A quiet firm's p99 was then 2.0 s, against 1.07 s beside full batches of plain rows
(`BenchmarkQuietFirm`). A waiting row cost several times a plain one and counted the same. Four changes were made together, and not measured apart: such a row counts four in a
block's budget, the limits of expiry and retries were halved, tree lookups descend 32 at a time, and a firm's list is sorted once for each height.

The runs then showed honest proposers losing three rounds. The builder dropped a deferred batch after the pool had charged it to the cut, so a backlog of them hid the firm's
admissible batches, whose omission the voters refused. The simulator's batches are too small for that. The pool now skips deferred batches.

Afterwards the quiet firm's p99 was 1.06 to 1.10 s in four runs at a machine load of up to 19, and 1.12 to 1.30 s in six at a load of about 60. With 4 validators and 30% of the rows waiting,
the others' p99 was 1,072, 1,060 and 1,053 ms, against 1,043, 1,029 and 1,037 ms without.
