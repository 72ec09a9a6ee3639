# The wait while machines fail

**Problem.** Between continents, a silent cut-off of four of 40 machines gave a p99 of 3.3 s, against a target of 2 s. A healthy row waits up to 1.5 s, and 1% of a minute is 0.6 s of rows.
So one fault may delay a block by about 1.1 s. On the cluster, single heights after a cut took 2.1 to 3.1 s, and two after the return 1.8 and 2.3 s.

**Method.** `simload.Cluster.CutOff` drops messages, closes a link 4 s after its first loss, and moves clients after 200 ms. A cut at a random time rarely hits a proposer, so the
cuts here were aimed: the four machines include the largest firm's and that of the current, or the next, height's proposer. 40 validators, 30 batches a second, 15 s and the return, 24 seeds.
The p99 is scaled to a run of 60 s. Work takes no time there, and a healthy run has 1.22 s.

## Each wait

| Wait | Before, between continents | Rule now |
|---|---|---|
| A proposer vanishes in its own round | The first probe waited for the parent's whole decision time, 300 ms of it only distance, and its timeout grew with that | `loadDelay` excludes two round trips, and counts only own work or three slow heights. The probe's timeout overlaps the round trip |
| It vanishes near its due time | No probe, so the round's deadline | A steady stream is probed at any time |
| The next proposers are gone too | Probed once the first answer was overdue | Probed with the first, five rounds and the next height |
| A proposer vanished a height or two earlier | Found only after a lost round | Probed when participation data lacks it. Its round then ends before the block is due |
| The next proposer waits for locks | A round trip and 40 ms, since the silent validators still look linked | No wait if no round had a proposal. Whoever has prevoted says so before its timeout |
| A returned proposer is catching up | It answered probes, and got the time of one that lacks only the parent | It loses its filtered rounds until a block lists its confirm |
| Hung proposers after a restart | Probed only after the fence | The fence's question is the probe |
| A proposer's processors trail the quorum | A late or small block | It passes its turn |

Failed collectors are in [vote-groups.md](vote-groups.md), and failed relays in [the network's faults](../docs/architecture.md#relay-trees).

## Simulated

The p99 of the median and the worst seed, the seeds above 2 s, and the slowest batch of all, in seconds. "Now" includes the retried confirms and the changes to the relays.

| Network, and what is cut off | Aimed at the proposer of | Before | Now |
|---|---|---|---|
| Global, four machines | This height | 1.93, 3.03; 9; 3.84 | 1.42, 1.76; 0; 2.26 |
| | The next | 1.90, 4.06; 12; 4.91 | 1.42, 1.56; 0; 2.24 |
| Global, a site | This height | 1.87, 3.40; 8; 3.76 | 1.44, 1.57; 0; 2.21 |
| | The next | 1.56, 2.29; 1; 2.94 | 1.43, 1.50; 0; 1.97 |
| Regional, four machines | This height | Not run | 1.09, 1.34; 0; 1.86 |
| Regional, a site | This height | Not run | 1.09, 1.11; 0; 1.53 |

Each rule was then switched off alone, for the 48 runs of the first two rows. Any change of a message reorders a run, so differences under 0.1 s mean nothing.

| Without | Median p99 of each row | Worst p99 | Slowest batch |
|---|---|---|---|
| Nothing | 1.42, 1.42 | 1.76 | 2.26 |
| The new `loadDelay` | 1.60, 1.53 | 2.19 | 2.86 |
| Skipping the wait for locks | 1.60, 1.45 | 2.04 | 2.57 |
| The probes of a steady stream | 1.40, 1.42 | 2.11 | 2.61 |
| The overlapping probe timeout | 1.43, 1.43 | 1.84 | 2.45 |
| Suspicion from participation data | 1.42, 1.41 | 1.66 | 2.24 |
| Skipping a proposer that is catching up | 1.42, 1.42 | 1.73 | 2.26 |

**Wrong guess:** that suspicion from participation data matters most, as it did in `4c0dabd`. Under load the probe for a missing first slice already ends such a round before its due time.
It gains 0.46 s on an idle chain. The last rule cannot show here, because simulated catch-up takes no processor time; its evidence is the two slow heights on the cluster.

**Passing a turn.** With a sixth of 24 regional machines four times slower, at 12,000 a second, the worst p99 of six seeds fell from 2.15 to 1.98 s and the slowest batch from 3.05 to 2.40 s.
Such a validator's turns go to the others, so the fair schedule does not count it as timely.

**A stall that this work found.** At five times the capacity of one core, 2 of 10 seeds committed nothing for over 10 s, and 4 of 10 with the shorter timers. The first validators to finish a large block timed out,
the rest followed at once because no quorum seemed left, and each later round took a larger backlog. A validator now finishes its check, and waits as long again: 0 of 20 seeds.

## With processes

20 validators on the emulated global network, at 3,000 a second for 60 s, with clients at one site. A fault is SIGSTOP, so no link closes and the validators' APIs are silent too.
`08e27918` and `b57e885d` ran side by side on six cores of a busy machine, so "now" includes the changes to the relays and the SDK. Every run passed the model check.

| Fault | Before: p99; slowest, s | Now |
|---|---|---|
| A site, with 26% of the power, for 15 s | 1.93; 2.58 | 1.89; 2.49 |
| Six pauses of 4 s in the minute, each of two to four large validators | 3.46; 4.29 | 2.50; 3.65 |
| | 3.25; 4.26 | 2.20; 3.11 |
| | 3.25; 4.79 | 2.82; 3.61 |

Healthy runs had 1.52 to 1.58 s with both builds. The single fault gained nothing measurable; one cut time says little. In one traced height, the proposer's last slice came 0.28 s before the due time.
The timeout followed 0.6 s later, the next proposer was paused too and cost 0.1 s, and the prevote came 0.99 s after the due time. 0.25 s of that lay between the proposal and the prevote.

## Slow decisions as a sign

On the cluster, one height was the whole p99 of 2.7 s. Its first two proposers had been cut off 1.5 s earlier, and still cost 0.84 and 0.5 s. The two heights before it had decided in 460 and 870 ms instead of 180.
By the times, the second was proposed before its parent's confirm certificate existed, so no participation data showed the loss. A decision that takes half as long again as the two before it, and 100 ms longer,
now starts the probes of the coming proposers, also if the round's proposal has arrived already.

| Simulated | Before | Now |
|---|---|---|
| That schedule, scripted (`TestProposersThatVanishBeforeSlowDecisionsDelayTheirHeightLittle`): the block's delay | 1,140 ms | 1 ms |
| Cuts aimed at two proposers of this height, the next, or the one after; 24 global seeds each: the median p99 | 1.46, 1.41, 1.39 s | 1.44, 1.42, 1.39 s |
| 16 regional validators at 1.6 times their capacity, four seeds: rows a second; lost rounds | 12,254 to 12,712; 19 | 11,846 to 12,692; 23 |

So the aimed cuts do not produce that schedule, and show nothing of the gain. Under saturation the difference is within that between seeds.

## What remains

A proposer that vanishes just before its proposal costs about 0.8 s between continents: 0.1 s until its last slice has arrived, 0.6 s of silence, and 0.1 s for the timeouts. The limit without any tolerance for pauses is about 0.3 s.
The next proposer streams the backlog again. Verification is kept, but execution is not, and this simulation does not charge for it.

| Option | Why not |
|---|---|
| Less than 0.6 s of silence | A pause of half a second would cost a round, and after the due time a demotion |
| Close a link after 250 ms without an acknowledgement | Not built. One lost packet would rearrange the trees, and a paused process still acknowledges |
| Heartbeats from the proposer | Not built. Its slices are heartbeats already, and an idle chain would pay for them |
| One timeout for several rounds | The fence relies on a quorum's having entered each round |
| The next proposer takes over the lost round's slices | Not built |

## A stop

Closing the links already announces a stop at once, so a killed validator costs little on one machine. What a stop lost was its open calls, the bundles
in its relays, and its own round. It now reports that it is not ready, becomes a leaf, and leaves once its batches are confirmed and it is not the proposer. That took 0.7 to 3.2 s. Collectors need no handover, because there are several.

| Twelve processes restarted in turn, 2,000 a second, one run each | p99; slowest, ms |
|---|---|
| No restart | 1,096; 1,175 |
| SIGTERM | 1,098; 1,202 |
| SIGKILL | 1,081; 1,395 |

**Wrong guess:** to refuse new batches at once. The refused ones waited for their retry, and the slowest row took 1.5 s, against 1.2 s with SIGKILL in that run. It now admits them for 0.4 s, in which clients read its status.

## After an outage

20 processes on six shared cores, at 3,000 a second, one run. The first receipt came 1.2 and 2.1 s after all were restarted, and 1.2 and 0.9 s after partitions of 12 and 9.5 s had healed.
The page cache stayed warm, and the partition was made by relays and not by dropped packets. No client was slow or stuck afterwards, so the unexplained restarts of [earlier runs](refused-work.md) were not reproduced.
[slow-resume-after-outage.md](bugs/slow-resume-after-outage.md) has the simulated cases. One of 10,000 simulator seeds (109584) resumed after more than 5 s:
full disks stopped two nodes after the faults had ended, and commits resumed 3.8 s after their return.
