# From the cut to the confirm certificate, and paused proposers

**Problem.** With one block a second, the p99 is about 990 ms of waiting for the cut, about 35 ms outside consensus, and the
time from the cut to the confirm certificate. That last part was 99 ms on one allocation of the 40 machines and 77 ms on another.

## Roofline

200 validators at 15,000/s. The roofline counts only work that one validator must do in series: 0.85 ms a hop, 1.7 to 1.9 ms a
pairing check, 0.2 ms a signature or an aggregation, 1 ms a sync, 1.5 ms for the last slice and 1 ms to apply the block.

| Step | Roofline, ms | Slower allocation | Faster allocation |
|---|---|---|---|
| Cut to proposal | 3 | 14 | 7 |
| Checked | 3 | 11 | 9 |
| Polka | 6 | 23 | 21 |
| Lock synced | 1 | 6 | 2 |
| Commit certificate | 6 | 16 | 17 |
| Commit synced | 2 | 10 | 5 |
| Confirm certificate | 6 | 19 | 17 |
| Sum | 27 | 99 | 77 |

Go execution traces of four validators on the faster allocation show where the rest goes:

- **The collectors' machines.** A step's 200 votes arrive over 8 to 20 ms, and a collector writes its 199 certificates in 4 to 6 ms
  (once 16). A validator that is no collector is idle for most of each vote step. This is 37 of the 50 ms above the roofline.
- **The last slice.** Its write to the log took 2 to 4 ms before its verification began, and the pairing check of the
  participation data took 1.5 ms after its execution.
- **The next block's first slice** was verified just as the confirm certificate arrived. Its sender is a collector of those confirms.
- **The Go scheduler.** With two threads, the writers of a vote sometimes waited 2 to 4 ms.

Wrong guess: that tree hashing delayed the votes. In those traces it had usually ended long before the polka.

## Changes

200 validators on 40 machines, one run of 20 s each, in this order on one allocation. Each row adds to the row above. Times are means
from the block's time, in ms. The p99 of so short a run varies by more than any of these changes.

| Change | Commit | Proposal | Checked | Polka | Commit synced | Confirmed | p99 | Kept |
|---|---|---|---|---|---|---|---|---|
| None | | 11.3 | 22.3 | 43.7 | 67.5 | 85.0 | 1,112 | |
| The first slice is cut 175 ms after the parent's last; participation data is checked while the last slice arrives | `dd33e42` | 12.3 | 24.5 | 43.3 | 68.2 | 81.7 | 1,106 | The first |
| A slice is written after its verification; the consensus loop yields after a send | `5f569ec` | 12.2 | 23.6 | 43.2 | 68.3 | 81.9 | 1,099 | No |
| One more slice, so that the last covers 14 ms instead of 25 | `fc5ec7d` | 11.5 | 20.2 | 40.5 | 65.7 | 79.8 | 1,120 | No |
| Validators outside the largest 5/6 of the power hold their votes for 40 ms | `950774c` | 12.0 | 19.9 | 43.2 | 68.1 | 83.9 | 1,117 | No |

- The later first slice shortens the confirm step from 17.5 ms to 13.5 ms, and 13.6 and 14.2 ms in the next two rows. It changes
  nothing under a load at which the parent commits later than 175 ms.
- The early participation check and the later write can only move "Checked", and did not. Wrong guess: that work which a trace shows
  in series is time to be gained. Five validators share four cores at that moment, so reordering their work probably frees none.
- The shorter last slice gains 2 to 3 ms of the means, but both runs with it had a higher p99. It deserves longer runs.
- Holding votes removes 40% of a collector's messages, and lost 4 ms: the quorum then needs the slower of the large validators.
- Tree hashing with a long kernel time slice, so that votes preempt it, was run only with 6 validators on 5 shared cores. Blocks were
  confirmed after 49.8 and 57.2 ms, against 48.8 and 56.7 ms without it.

Not tried: more collectors between distant sites. A vote step takes one long hop instead of two at a site that has a collector.

## Rejected by reasoning

| Option | Why not |
|---|---|
| Send the confirm before the block is applied in memory | Gains 1 to 3 ms. The read barrier counts the node itself at its applied height, which would then be below a height that it has confirmed |
| Sign the precommit or the confirm ahead of its certificate | Gains 0.2 ms each, and the signer would hold signatures that no rule allows yet |
| A collector sends a certificate only to its own third of the peers | Between sites, a validator gains from the copy of the nearest collector. A silent collector would delay a third of the validators |
| Other collectors for precommits than for prevotes | In a cluster of two releases, no collector would get a quorum at the first attempt |
| Hash the trees of the earlier slices before the cut | An estimated 4% more CPU, for work that is rarely on the critical path |

## A paused proposer

A paused process keeps its links, so its round ended `proposal_timeout` after the due time. Only entry nodes know that batches
were forwarded to it, and a round ends only on a quorum's timeouts. Silence alone does not tell a paused proposer from one without batches.

**Chosen:** after 200 ms without a slice, a validator sends the proposer one position request, which every release answers. It times
out if nothing comes back in 400 ms. The two waits together grow by 1.5 times the parent's decision time, and no probe is sent in the last
200 ms before the due time. So an overloaded cluster sends none. Steady traffic and an idle chain send none either; sparse traffic
costs a validator one request and one answer a height. A heartbeat would need a new message, whose absence in an older release would look like a pause.

| Case | Before | With the probe |
|---|---|---|
| Simulated, 7 validators: block interval with the proposer paused at once, or after 300 ms | 1,487 ms | 1,000 ms |
| 10 processes, 5,000/s for 30 s, six pauses of 2.5 s of about a quarter of the power: p99 | 1,316, 1,273, 1,303 ms | 1,081, 1,072, 1,079 ms |
| The same: slowest transfer | 1,626, 1,592, 1,630 ms | 1,479, 1,384, 1,193 ms |
| The same: lost rounds | 1, 1, 1 | 2, 2, 2 |
| 20 validators on 5 cores, burst to 90,000/s (p99 of 2 to 6 s): lost rounds | 0 in 5 runs | 0 in 3 runs |
| 25 validators on 5 cores, burst to 250,000/s (p99 of 11 to 15 s): lost rounds | 0, 1 | 0, 0 |

The pause runs alternated on a shared machine. Their second lost round was not traced; after the first, the two versions' blocks
are half a second apart, so later pauses meet other proposers. The overload runs with the probe also had unrelated CPU savings.

A proposer that pauses in about the last 450 ms of its interval still costs the full timeout.
