# Scheduling near saturation, and the slowest requests

**Problem.** At 150,000/s the processors looked idle between a polka and the next first slice, and a backlog gave a p99 of
several seconds. See [block-streaming.md](block-streaming.md).

**Result.** No scheduling change lowered the p99 by more than the noise. The local clusters already used 88 to 95% of their
cores at saturation, so there was little idle time to fill. Four changes that remove measured waste were kept.

**Method.** Two clusters of 20 validators ran the same `zuvaro bench run` workload at once on interleaved cores, and swapped
cores between runs. Five validators shared two cores, with `GOMAXPROCS=2` and `index.all_firms=false`. Other work loaded the machine,
and one binary's p99 varied by up to a factor of two, so compare only within a pair. Each validator here does ten times the
entry work of one among 200. Every run passed the model check. "Burst" is 110,000/s for 14 s with 190,000/s for 3 s.

| Change | Workload | p99 of each pair without and with it, s | Kept |
|---|---|---|---|
| Streaming during the votes | 125,000/s, 12 s | 5.6 / 7.7, 6.6 / 7.7 | No |
| The same, 25 ms added to every message | 125,000/s | 6.3 / 6.1, 6.3 / 6.1, 8.3 / 7.0 | |
| The same, 25 ms added | 100,000/s | 2.3 / 1.8, 2.7 / 2.2, 1.9 / 3.1 | |
| Two jobs prepare the waiting slices | 115,000/s, 12 s | 3.7 / 4.3, 5.3 / 3.7, 3.7 / 3.7 | Yes |
| `max_block_bytes` of 5 MiB instead of 16 | Burst | 9.4 / 13.1, 8.5 / 13.7, 14.6 / 11.9 | No |
| Mempool jobs of 512 KiB instead of 64, and stale messages dropped undecoded | Burst | 10.4 / 9.7, 7.7 / 10.3, 8.9 / 11.2 | Yes |
| A lagging entry node also forwards to the following height's proposer | Burst | 12.6 / 14.2, 12.4 / 11.5, 12.9 / 12.1 | No |
| Catch-up waits 1 s for consensus (both sides with the row above) | Burst | 9.3 / 11.4, 14.2 / 14.2, 14.1 / 9.3 | Yes |

## Streaming during the votes

Commit `3a7ab4d`, removed by `e8aace7`. The predicted next proposer streams up to a third of a block from its check of the parent
on. Validators relay those parts at once, verify them after executing the parent, and use them if the prediction holds.
A part must then name its proposer, or honest relays of a wrong prediction would be muted.

It won five of six pairs with a round trip of 50 ms, and lost both without one. Below saturation (40 validators, 110,000/s, run in
turn) it delayed the confirm certificate from 249, 310 and 283 ms to 277, 343 and 333 ms: the early work competes with the
parent's. A first version started only after the proposer had executed the parent, and gained nothing (12 validators).
It has not run on separate machines, and is worth another trial for sites that are far apart.

## Smaller blocks under a backlog

With 5 MiB, blocks were confirmed after 436 to 513 ms instead of 764 to 973 ms, but the queue moved into the mempools. Blocks are
shared equally between firms, so the largest firm takes the wait: in one run its p99 was 12.8 s and the smallest firm's 5.3 s. A shorter
interval under a backlog was not built, because an overdue block is already proposed within 200 ms of its parent's commit.

## What the kept changes remove

| Change | Measured |
|---|---|
| Two jobs of up to 512 KiB prepare slices, instead of a goroutine for each | Checking a waiting block of 115,000 transfers on one core, best of 45, against one slice a job: 107 to 95 ms with 45 signatures a slice, and 103 to 99 ms with 175 |
| Mempool jobs of 512 KiB (`27a41f8`) | Over 1 MB was unverified at the proposer's cut in 22 of 33 blocks before, and in 9 of 33 after. A 64 KiB job took about 1 ms and probably waited for a 10 ms time slice of execution. Wrong guess: that this backlog was the p99 |
| The next proposer is predicted from the block's participation data | 3 wrong predictions in 149 heights before, none after. Batches for the wrong proposer miss an overdue block |
| Catch-up waits 1 s if the node has the proposal and is at most two heights behind | Sync traffic fell from 514, 538 and 566 kB a validator a height to 54, 2 and 55 kB. A node that lacks a part which no peer serves any more catches up 1 s later |

## What remains in a backlog

The slowest validators committed 1 to 2 s after the fastest, and batches waited up to seven heights in entry nodes. Forwarding
one height further ahead (`1ad21d8`, removed by the next commit) did not help. The SDK also resends to other entry nodes, so each batch was
submitted about twice, and forwarded to two proposers at every height. A [budget](sdk-batching.md#resends-under-overload) now limits
those resends, and the backlog [waits in the client](#a-backlog-that-sustained-itself).

## Paused validators

40 validators on 24 cores, 50,000/s, one run, with pauses of 3 s in `faults.csv`. Without a pause the p99 of a second was 1.13 to 1.31 s.
Any paused group holds relays, and probably collectors; the two were not measured apart.

| Paused | Share of the power | Lost rounds | Worst p99 of a second |
|---|---|---|---|
| The largest firm's only validator, and entry node | 11% | 0 | 1.23 s |
| 12 small validators | 21% | 0 | 1.40 s |
| 4 large ones, with a proposer | 25% | 1 | 1.96 s |
| 8 others, with a proposer | 25% | 1 | 2.09 s |
| The 3 largest, with a proposer | 26% | 1 | 2.00 s |

The run's p99 was 1.86 s and its slowest transfer 2.10 s. A paused proposer costs about 0.8 s, half of it `proposal_timeout`.
A probe now ends most such rounds before the due time; see [critical-path.md](critical-path.md#a-paused-proposer).

## A large file beside steady traffic

The same cluster at 15,000/s for 20 s, one run. One firm ran `transfer submit` three times, with 150,000 new rows each; they took 1.8,
1.1 and 1.0 s. The steady traffic's p99 was 1.23 s. Its worst second had 1.30 s, against 1.07 to 1.13 s after the last file.

## A backlog that sustained itself

**Problem.** One validator was the only entry node and index of all 40 firms, with 250 ms blocks. It held 60,000/s for five minutes,
then fell to about 8,000/s and stayed there. At 200,000/s offered, 29 to 36% of its CPU was in `History.GetBlock` and 32 to 42% in
index lookups. On one core, a burst of 10 s reproduces the fall.

| Cause | Fix |
|---|---|
| The SDK checked, signed and sent all of up to a million pending rows. In two runs 19,000 and 30,000 batches were in calls that it canceled, and 6,500 and 10,000 expired, against 53,000 executed | An admission window: a round starts only while few rows wait for admission or for a late receipt. The backlog stays unchecked and unsigned |
| All open calls shared the index batch by batch, so every first answer was late, and a call's first batches left the two recent blocks before its last was admitted | A few calls run at a time, in order of arrival, and look up each firm once before any batch enters the mempool. A call that waits for 1 s is refused |
| The block cache holds 32 MiB, which is one large block. Readers of different heights evicted each other's, also within one call | All waiting readers of a height share one load, and a call proves its batches in order of height |
| After the backlog, small reference checks alone kept the node saturated at a fifth of its capacity | A busy client lingers for half of the mean response time beyond 100 ms |

The window is 16,384 rows plus those admitted in the last 500 ms. A window over all rows without a receipt was rejected by reasoning:
it learns only once a block, so it would either delay the first seconds of a high rate or be far too large for a small node.

**Method.** `zuvaro bench run` against a devnet, with a burst from second 4 to 14. "After" is commit `e43b544` with only these changes.
Clusters ran side by side and swapped cores between runs. Other work kept the machine's load near 60. Each client had one core.
Every finished run passed the model check. The p99 includes the wait in the client, so it measures how fast the backlog drains.

| Validators and load | p99 before, s | p99 after, s | Largest validator before / after, MB |
|---|---|---|---|
| 1 on one core, 40 firms, 250 ms blocks; 8,000/s for 70 s, burst 150,000/s | Unfinished twice (55 and 65% answered after 80 s, at about 10,000/s), 58 | 21, 22, 20 | 316 to 340 / 241 to 261 |
| 4 on two cores; 15,000/s for 50 s, burst 270,000/s | Unfinished twice (73% answered after 90 s), 71 | 37, 39, 37 | 881 (the finished run) / 364 to 378 |
| 10 on two cores; 5,000/s for 55 s, burst 150,000/s | 65, 37, 31 | 28, 24, 23 | 552 to 668 / 270 to 358 |

The lone validator drained at about 50,000/s, and the p99 of a second then returned to 0.3 to 0.4 s. Ten validators returned
to 1.2 s. Four drained only after the workload's end; with the later index, one run had a p99 of 15 s and returned to 1.1 s.

| Part | Measured |
|---|---|
| The node's changes with the old SDK | Lone validator: finished, p99 67 s, with 7,200 expired batches. One run |
| The window with the old node | 34, 33 s |
| Both, without the longer linger | 24, 27, 24 s. In two runs the p99 of a second then stayed above 1 s for 12 s or more |
| Counting rows without a receipt after two block intervals and 500 ms, and not only after three blocks | 4 validators, without / with: p99 23 / 18, 22 / 24, 25 / 21, 22 / 19 s; median 12.5 / 9.5, 11.1 / 10.4, 12.4 / 10.2, 11.8 / 10.0 s |

The node's two changes were not measured apart. A pause of 35 s, longer than the reference window, of the lone validator or of the client
at 20,000/s also drained, in three runs. With blocks limited to 256 signatures, four validators held 13,000/s in a backlog, against 6,000/s before.

**Cost without overload.** Ten validators at 15,000/s had a p99 of 1,221, 1,193 and 1,179 ms before, and 1,203, 1,185 and 1,179 ms after.
A file of 500,000 rows took 4.0, 2.9 and 4.2 s with the old SDK, and 4.0, 3.6 and 4.2 s with the window.

**Not kept: a smaller forwarding window.** An entry node forwards up to 512 KiB of each firm beyond what blocks include, to two
proposers at every height. Sharing one such window among the firms whose oldest batch has missed two blocks cut the batches that one validator
received from 62,000 to 41,000, for 6,400 proposed (10 validators, 40 firms, 256 signatures a block, one run). Goodput and CPU did not change, and
it would slow an entry node that is only lagging. With default block limits, a batch was forwarded 1.3 to 2.3 times in the runs above, against 1.9 to 4.4 before.

**Not built.** The second proposer and the entry nodes verify some signatures twice, in the mempool and in the slice. In profiles of 200
validators at 150,000/s, a proposer's or successor's mempool verification took about 0.17 s a height, on two validators of the 200.
The SDK used 1.3 cores there, spread over many goroutines, so it was left alone.

**Several firms in one client.** With one queue, a firm whose 16,384 rows the nodes refused as overloaded blocked the client's other
firms until the timeout. Now the firms with the fewest pending rows, up to 16,384 together, skip the wait. A window for each firm was not
built: it would split every round into one request for each firm. Firms above that bound still share the queue.
Ten validators and the client on three cores, with a burst of 150,000/s for 4 s, had a p99 of 10.3, 10.3 and 10.6 s before this change, and
9.9, 10.4 and 10.2 s after, at 36 transfers a signature in all runs.

**What remains.** On a saturated core the index fell up to 83 heights behind. Beyond the reference window, checks wait until it
has nearly caught up, so goodput is then uneven.
