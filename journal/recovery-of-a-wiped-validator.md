# Recovery of a wiped validator

**Problem.** A wiped validator of 0.4.0 voted within seconds, but attested nothing until it had indexed every block. Backfill fetched one block at a time,
and slept for its cost at 8 MiB/s after each download: 79,000 transfers a second, or 70 days for a year at 15,000 a second. The runbook allowed no other
disk to be replaced meanwhile. The target is 4 hours for a year of the largest firm at 1 Gbit/s, which is 8 million references a second.

All figures are from one shared machine of 32 cores, at a load average of 30 to 80, over loopback and with a warm page cache. The sources shared one core, and the wiped node had two.

## Reference shards

A firm's references are a [log of 9 bytes an entry](reference-tables.md), whose end the state certifies. The roofline at 1 Gbit/s is 13.9 million references a second.

| Option | Result |
|---|---|
| A list of shard hashes first, then shards in any order | The first plan. It needs a second certified structure, and a shard of an hour is up to 1.4 GB that a liar can waste. Dropped when the log got pages that each start with the chain hash |
| Download in parallel, import from the end | Chosen. A false shard costs 1 MiB. One late shard holds up the window, so downloads are hedged |
| A package of its own with goroutines | Not built. It would repeat the deadlines, the budgets and the choice of peers, and could not run on the simulated network |
| Ask random peers | Not built. A validator indexes a fifth of the firms, so most requests would fail. Each peer is asked for an inventory instead |
| The archive first | Not chosen: it charges for traffic, and lacks the open shard, without which nothing below can be checked |

Seconds from the start of the process, with a million accounts, an S3 server as the archive, 120 retained heights and no load:

| References of the own firm | Sources | Votes | Attests for its firm | Holds its blocks |
|---|---|---|---|---|
| 3.0 million | 2 | 2.0, 1.6, 3.4 | 2.3, 2.4, 4.5 | 4.2, 4.3, 5.6 |
| 29.7 million | 2 | 1.4, 1.8, 1.7 | 3.6, 4.3, 4.1 | 5.5, 4.1, 5.8 |
| 29.7 million | 1 | 1.8 | 6.0 | 5.9 |
| 29.7 million, under 5,000 transfers a second, on one core | 2 | 1.9, 2.6, 2.7, 2.1 | 6.7, 7.1, 6.8, 6.2 | 9.3, 7.2, 6.7, 8.9 |

The transfer starts about 0.3 s before the first vote. That gives 11 to 12 million references a second from two sources, tables included, and 6.6 million from one,
whose budget is 64 MiB/s. At 8 million a second, a year of the largest of 40 firms takes 3.8 hours; that is an extrapolation by a factor of 3,700, and table merges were not part of these runs.
Building tables is 46% of the wiped node's CPU time. No run had a real link, or a cold disk.

**Below the protocol 4 stop** no state commits to the log, and a false digest would let a paid file pay again. The node believes its own firm, or firms with over a third of the power.
It first passes the read barrier: a faulty peer can offer an old snapshot, whose validators' keys may since have been sold. If two digests qualify, it believes neither.

## Backfill

A window of up to 32 blocks is downloaded and verified in parallel, and stored in order. It grows by one for each download that takes under 250 ms, shrinks by one for a
slower one, and halves on a failure. Every 4 MiB is synced, so a vote's sync never waits for more. Sources no longer decode the blocks that they serve.

Seconds until a wiped node without an archive has all blocks of 2 million transfers, from one source, alternately:

| | Downloaded | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| One block at a time | 87 to 101 MB | 16.1 | 17.4 | 18.8 |
| Window, with longer references in the workload | 145 to 149 MB | 3.3 | 14.6 | 4.5 |

Run 2 took what the lowest rate takes, so other processes presumably kept those cores busy. With nine peers 50 ms away, of which one is silent, one slow and one lying,
400 heights take about 2 simulated seconds; one at a time they need at least 20.

With an archive, backfill leaves out the heights that the archiver expects to prune, but only while the pruned height keeps rising. An
[earlier attempt](bugs/archive-outage-stops-backfill.md) without that condition stopped during an outage of the archive.

## Spare capacity

| Signal | Result |
|---|---|
| A fixed rate | Too slow for an idle node, or too fast for a busy one. It remains as the floor of 8 MiB/s, which is 130,000 transfers a second |
| Threads of low priority | Not built. Such a thread can hold the store's mutex, or delay a garbage collection, while it is descheduled |
| Late commits alone | Only nodes that admit payments see them, and only once the harm is done. Used as a second signal |
| The load of the node's processors | Chosen: halve above 85%, and otherwise add an eighth |

A bit of the download's id marks background requests, which get their own queue and budget. A new kind of object would have been unknown to peers on 0.4.0 during an upgrade.

**The others are still slowed.** One validator with a quorum settled 15,000 transfers a second on one core, and was the only source of a wiped node on another. Alternating runs of 20 s:

| | p50, ms | p99, ms | The backfill of 177 to 267 MB took |
|---|---|---|---|
| Without the wiped node | 165, 163, 171 | 286, 291, 306 | |
| During its recovery | 174, 199, 166 | 354, 730, 576 | 9.8, 26.2, 11.4 s |

The cause was not isolated: these runs also include serving the snapshot and the recovering node's votes, and the load average rose from 20 to 50. No run had 100,000 transfers a second.

**With the default block interval the effect is small.** Four validators and the client had three cores, at 15,000 transfers a second after 6 million earlier ones, without an archive. A fifth validator, on a core of its own,
started six times with an empty directory and ran for 17 s, in which it stored about 600 MB. The first two starts caught up by blocks, and the third by a snapshot. One run, at a load average of 41 to 71:

| The wiped node's directory | p99 in the 6.5 s before, ms | During the recovery | Slowest during it |
|---|---|---|---|
| On the others' disk | 1,055, 1,068, 1,065 | 1,074, 1,099, 1,092 | 1,414 to 1,500 |
| In memory | 1,074, 1,074, 1,057 | 1,077, 1,093, 1,087 | 1,333 to 1,550 |

That is 0.3 to 2.9%, so nothing was changed. The guess that the shared disk explains the earlier figures found no support. The slowest row, at 1.1 s before, is still 0.2 to 0.45 s later, for a reason that was not found.

## Growth with the history

Four validators at 15,000 transfers a second, each with its own archive and 100 retained heights. Seconds until `/readyz`, one run each:

| The wiped node | 0.3 million transfers | 3 million | Ratio |
|---|---|---|---|
| Keeps its archive | 3.0 | 3.4 | 1.14 |
| Loses its archive too | 2.3 | 36.9 | 16.2 |

The second is linear by design, because a node skips only what it has verified in its own archive, and the writer fills a new one with at most half a core. It served after 0.7 s in both.

## Wrong guesses

- **The node's own load is a good signal for its own download.** Indexing what it had downloaded kept a wiped node's two cores busy, so it slowed itself to the floor on an idle chain.
  Only the sources now pace the own firm's shards.
- **One window for all logs.** A peer that claimed a log and never sent it held the whole window. Each log now has its own.
- **The archive can serve while the peers are penalized.** With few peers the penalty ended before the next attempt, so the archive was never asked. Two failures now select it for 10 s.
- **Sampling the processors is free.** Parsing `/proc/stat` was 6% of an idle validator on 32 cores. It is now read only during a transfer.
- **The tree of block hashes had no such problem.** It picked any peer, a silent one too, and lost a second each time. A test had passed by its seed. It now uses the hedged downloads.

## Not solved

- If every node that indexes a firm is wiped at once, nobody has the open shard, so the log is rebuilt from the blocks.
- Catch-up still applies one block at a time, with one sync for each. For 2 million transfers in 700 to 1,200 mostly empty heights it took 10.7 and 15.9 s on one core, 9.4 s twice on two, and 9.4 and 9.0 s on three, at a load average of 80 to 115.
  That shows no gain from the third core, and the machine was too busy to find out why. Checking the next block's signatures ahead was not built: the cache of verified signatures is direct-mapped, so a whole window would be checked twice in part.
