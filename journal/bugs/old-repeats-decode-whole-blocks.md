# Repeats of old rows queued without bound

**Found by** a recorded fault run, and then shown by a model tester on four validators with four cores.

**Symptom.** Of 1,500 repeats a second from 60 blocks of 15,000 rows, about a third had no outcome 10 s after the last.

**Cause.** A node decodes and hashes a whole block for one receipt, and caches about ten such blocks. Each job asked for its own few rows, and hedged after
1 ms a row, so that further nodes decoded the same blocks.

**Fix.** A request takes along the waiting rows of its blocks, so the work for a row falls as the backlog grows. It waits at least 1 s, and then adds one node at a time.
In one run all 29,998 repeats had their outcome in time, with 50 s of node CPU instead of 75 s.

**Failed attempt.** Less hedging alone: 19,016 of 30,000 had their outcome.

**Limit.** Repeats that each lie in another large block still cost one decode each. Storing each batch's offset with the block would not end that,
because a receipt's path needs the hashes of all other rows. For 36,000 rows on one core, decoding the batches took 5 to 7 ms, and hashing 9 ms (`BenchmarkResults`).
A fix must also store the inner nodes of the results tree, in the log and the archive. That change of both formats was not built.

**Test.** `TestBacklogOfRepeatsSharesTheReadsOfABlock`.

**`old-receipt-decodes-whole-block` stayed open until [protocol 4](../old-receipts.md).** `TestReceiptOfAnOldRowDecodesOnlyAPartOfItsBlock` counts the bytes that one receipt decodes.

**Failed attempt without a change of formats.** A prototype kept the results tree and statuses of each block that it had loaded, about 9 bytes a row, in a second cache.
`GetReceipts` then read the block's bytes, and decoded only the batches around the requested row. Its proofs of 200 rows were identical. One caller asked for random rows of
60 blocks of 15,000, with four validators and the clients on three cores, in alternating runs of 10 s:

| Node | Receipts in three runs |
|---|---|
| Unchanged | 962, 906, 879 |
| All 60 trees fit | 6,102, 4,931, 5,183 |
| A tenth of the trees fit | 973, 933, 966 |

The first read of a block still decodes all of it, and 32 MiB would hold four minutes of history at 15,000 rows a second. So the prototype does not help old rows.
It also skips the comparison of the bytes that it reads with the results root. It was dropped.

**The cost falls on the caller.** On that chain, with the unchanged node, one firm asked for random old rows without a pause, for 15 s in each case. Another firm read old receipts from
the same node, and paid through it. No call of either failed.

| First firm's calls, and rows in each | Its slowest call | Other firm's receipt: median, maximum | Its slowest payment | Heights of 500 ms |
|---|---|---|---|---|
| None | | 7 ms, 16 ms | 478 ms | 30 |
| 256, 1 | 1.7 s | 6 ms, 89 ms | 502 ms | 30 |
| 256, 64 | 13.9 s | 7 ms, 73 ms | 468 ms | 30 |
| 32, 4,096 | 8.3 s | 7 ms, 31 ms | 468 ms | 30 |

`TestFirmThatOccupiesTheBlockLaneDelaysNoOtherFirm` checks that share. By reading, with eight or more cores the other firm can wait behind up to four loads of the first.
Archived heights, and several such firms at once, were not measured.

**The recorded run at its first rate.** `scenario client-faults --validators 12 --rate 15000` ran six times on a busy machine with 32 cores, and resolved every unknown answer each time.
The first two failed on [another bug](successor-replaces-collectable-confirm.md), and the next two served to trace it. With its fix (`2e035a5`), two concurrent runs kept every promise, with
1.9 and 3.0 million acknowledged rows. Of the target firms' reads, 66 of 716 and 172 of 1,490 got no answer. The faults include stalls without a quorum, and the checker only counts such reads.
