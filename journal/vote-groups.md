# Sets of more than 256 validators

**Problem.** 1,000 validators had a p99 of 1.28 s on 200 machines, and collapsed on 999 machines of one core. A UDP probe that does not use
Zuvaro, on 260 such machines, shows what that network does to a pair that has been silent for 30 s. It lost no packet.

| Round trips, ms | Idle path: median; slowest | In use: median; slowest |
|---|---|---|
| One pair | 32; 47 | 2; 6 |
| One machine to 259 | 255; 521 | 10; 20 |
| 259 to one machine | 240; 590 | 6; 22 |

So a machine sets up about 500 paths a second. Each height made about seven new validators exchange messages with all others: the proposer,
three collectors of votes, those of the confirms, and the next reporter of presence. With 1,000 machines each needs 2 s.
[architecture.md](../docs/architecture.md#large-sets) has the rules that resulted. They all follow from one: **nothing makes everyone write to one new peer.**

This simulates such a set in about four minutes. `--tunnels` charges a machine for each message and each idle path, and `--extra-rows` lets 30 transfers a second cost the processor time of 30,000.

```sh
go run ./cmd/zuvaro-testkit simulate-load --validators 1000 --network local --cores 1 --pairing-time 2600us \
  --rate 30 --batch-size 1 --extra-rows 999 --tunnels --warm-up 4s --cut-off 0.1
```

## Options for the votes

| Option | Result |
|---|---|
| Keep every link in use, or open the next heights' links ahead | Not built. A collector would still handle 2,000 messages a step on one core, and a validator would use hundreds of links |
| Fixed flat collectors | Not built, for the same 2,000 messages, and three faulty ones would delay every height |
| One rotating sub-collector for each group | [Built earlier](votes.md#aggregation-tree): a silent one took its group out of the step |
| Votes up the relay trees | Not built: nodes do not agree on those trees, so sums could overlap, and each level would wait |
| Aggregators send their sums straight to all other aggregators | Not built. One hop fewer, but about 1,200 messages a height for each of 96 validators. With only one aggregator of each group as recipient, 30% faulty leave 49% of the votes |
| **Groups with three aggregators each, and collectors that take turns within a committee of 12** | Chosen |

The groups add a hop to each step and ignore distance, so sets of up to 256 keep the flat collectors.

## The first version, and what it left out

Commit `4c0dabd` built the groups. 1,000 validators on 880 one-core machines then had a p99 of 1.30 s at 15,000 transfers a second, in the worst of three runs.
It had no fault, tripled all timeouts, and turned off the probes and the rule against censors. In its simulator, flat collectors had a p99 of 8.2 s and the groups 1.13 s.
Its **wrong guess** was that the groups suffice: on real machines, offers, pulls and health probes still made 3,800 messages for each validator and height.

This version differs in the following.

| Change | Why |
|---|---|
| One tally takes single votes and sums, and picks the largest disjoint ones first | It replaces a second tally and a second collector. A fallback collector can complete a faulty aggregator's partial sum with single votes, and complaints are summed by the same code |
| Aggregators are drawn by power every 2 minutes, instead of three fixed indexes | 96 chosen validators, a tenth of the set, could have forced every height onto the slow path |
| An aggregator sums only the value that it knows from the proposal or the polka | A collector keeps one sum of each sender, so a member's vote for another value could have displaced its group |
| The timers add half a round trip and 60 ms to a round trip, instead of tripling | A silent proposer would cost 1.2 s before anything else |
| Probes, offers and direct copies exist again | See below |

Two invalid votes can cancel out and pass as one firm's aggregate. If a sum later displaces one of them, every aggregate fails. So a failed aggregate of verified votes makes them suspects again.

## A tenth cut off

Simulated with `--tunnels` (0.15 ms a message and 3 ms an idle path), one core a validator, 2.6 ms a pairing check, and the processor time of 30,000 transfers a second.
The load itself is 30 to 50 bundles a second, from entry nodes that are drawn by power. An *aimed* cut includes the next proposer, three collectors of one height and a root.
The p99 is scaled to a run of 60 s.

| 300 validators, aimed cut, one seed; each row includes those above it | p99; slowest |
|---|---|
| Groups alone. Three lost rounds of 1.1 to 1.5 s each; 235 validators offered bundles to one proposer, and 182 pulled from another | 2.55; 3.08 s |
| The committee probes and reports; offers, direct copies and pulls stay off the proposer. This row also has the small sets' changes to probes and timers | 1.34; 2.00 s |

| 300 validators, 15% cut off, aimed, eight seeds | Slowest batch: median; worst |
|---|---|
| An entry node sends the proposer a bundle only after two blocks have omitted it | 2.7; 3.3 s |
| Also once the proposer has streamed for 240 ms without it | 1.9; 2.7 s |

**Wrong guess:** that the trees' own retries make the direct copies needless. After a root vanishes, its successor serves only a part of the tree for a second or two.
A bundle then comes back to its entry node without reaching the proposer. The worst seed had lost three of the six roots.

| 1,000 validators, a tenth cut off, 12 s measured | Time of the cut in its height | Lost rounds | p99; slowest |
|---|---|---|---|
| At random | 0.1 s | 1 | 1.12; 1.35 s |
| Aimed | 0.3 s | 4 | 1.34; 1.74 s |
| Aimed | 0.55 s | 1 | 1.50; 3.02 s |
| Aimed | 0.95 s | 2 | 1.51; 1.83 s |

The p99 of the 12 s alone was 1.2 to 1.9 s. The chain records the tenth as absent after about 10 s.

**Probes.** A probe from everyone costs a running proposer 2 s, so a false alarm would itself lose the round.

| Option | Result |
|---|---|
| None | A silent proposer's round ends 0.5 s after its block was due, and the next one then streams and executes a backlog of 1.7 s |
| A validator times out when its aggregators do | Not built. With 30% abstaining, the members of two faulty aggregators could end any honest round |
| The committee vouches for a running proposer | Not built. It adds a message to most heights with sparse load, and covers only the current round |
| **The committee reports a silent one, and everyone then probes it** | Chosen. A report ends no round, and costs nothing without a fault. A proposer that vanished a height earlier costs no time |

The committee first reported after 160 ms. With all its paths idle at once, as after a change of epoch, its probes waited behind its own 96 new paths, and 984 validators
probed a running proposer. A later proposer now has 460 ms. That a proposer which is catching up is reported too has no measurement.

**Censors.** A complaint needs a quorum that has offered the bundle.

| Option | Result |
|---|---|
| No rule, as in `4c0dabd` | A censor keeps all its turns |
| Members offer to their aggregators, and rely on them | Not built. Each offers only a firm's oldest bundle, so members could complain about one that an honest proposer never saw |
| **Offers go only to a firm whose earlier block omitted a bundle** | Chosen. Complaints keep their exact basis, and each censoring firm has one more turn in 4,096 heights |

With a random 30% of the power proposing empty blocks, the p99 of the first 30 s was 2.8 s at 300 validators.

## Growth with the validator count

Simulated as above, without a fault, for 10 s. Messages count both directions, and links are the peers that a validator sent to. Each cell is the median and the maximum over the validators.

| Validators | p99 | Messages a height | Links | Processor time a height |
|---|---|---|---|---|
| 200, flat | 1.15 s | 199; 369 | 62; 199 | 253; 257 ms |
| 256, flat | 1.20 s | 199; 412 | 60; 255 | 248; 253 ms |
| 300 | 1.10 s | 203; 506 | 12; 89 | 277; 297 ms |
| 500 | 1.12 s | 200; 793 | 12; 126 | 264; 292 ms |
| 1,000 | 1.16 s | 199; 924 | 12; 170 | 272; 302 ms |

About 240 ms of the processor time is the transfers, whose count varies by a tenth between the runs.

Real processes on one machine of 32 cores, each with `GOMAXPROCS=1`, 500 transfers a second and blocks of 2 s, so that 600 fit. One run of 40 s each; no round was lost, and the model check passed.

| Validators | Start to commits | p99 | Messages a height | Of them consensus | Links busy in 30 s | Processor time a height | Memory |
|---|---|---|---|---|---|---|---|
| 200, flat | 13 s | 2.20 s | 435; 1,029 | 66; 617 | 199; 199 | 66; 116 ms | 95 MB |
| 256, flat | 12 s | 2.16 s | 433; 1,224 | 64; 777 | 255; 255 | 59; 94 ms | 97 MB |
| 300 | 15 s | 2.36 s | 314; 820 | 21; 543 | 25; 146 | 59; 103 ms | 101 MB |
| 400 | 24 s | 2.32 s | 331; 959 | 21; 613 | 23; 173 | 53; 104 ms | 109 MB |
| 600 | 55 s | 2.80 s | 298; 984 | 21; 714 | 23; 195 | 57; 99 ms | 125 MB |
| 600, a tenth paused | 52 s | 2.52 s | 292; 816 | 22; 508 | 27; 191 | 51; 87 ms | 124 MB |

The 600 saturate that machine at each commit. The median validator's cost does not grow, and the busiest one's, a member of the committee, grows with the square root.

**Roofline.** Without a fault the wait is 0.99 s for the cut, and three vote steps of four hops and up to four pairing checks each: an estimated 1.07 s against the simulated 1.16 s.
The rest is probably the last slice's execution, and the 96 messages that a collector receives and sends in turn.

## Other traffic

A link takes about 75 kB of memory, and 1,000 validators are fully linked in 15 to 30 s.

| Message | Growth before | Now |
|---|---|---|
| Handshakes at a start | A million at once | 33 dials a second. A redial is slow only for an idle peer, or a healed partition would leave a validator without its aggregators for 30 s |
| Pings | 10 a second, each over an idle path; everyone every 5 s in a stall | A sample of 24. Its median counts, because 30% faulty hold a third of a random sample in about a third of the draws |
| Diagnosis of a stall | Everyone probes everyone every 30 s | Only on an operator's request |
| Fence of a new chain | Everyone tells everyone every 500 ms until all are linked | 32 peers each time |
| Roles in the trees | A new root, and each lagging validator, tells everyone at once | Paced; only neighbours hear of lag. With 90% lagging, the trees then did not settle in 3 s, so every third rank stays a relay |
| Evidence | Everyone tells the proposers; after a lost round everyone forwards its prevote to everyone | Fixed neighbours, a sample, and the signer's group |
| Linearizable read | Up to 50 queries a second, each to a quorum | About 6 at 1,000 validators. Still linear: only a fresh answer of a quorum proves that a node is current |
| Reference lookups and attestations | Everyone, after 750 ms without an answer | 32 further validators at a time |
| Catch-up and shards | A few peers at a time | Unchanged |

## Accountability at 1,000 validators

Simulated, one run each.

| Case | Result |
|---|---|
| Two conflicting votes at two nodes outside the signer's group | Committed after 3 heights |
| One node is shown a fork | Every node has the proof after 1.0 s |
| A third of the validators sends 27,000 permutations of 60 offenses a second | p99 1.21 s against 1.16 s; no lost round |
| A member of the committee gets 25,000 old votes in a second, with 30 conflicts | p99 1.14 s; no lost round |

6,000 seeds of random faults, with groups forced on sets of 4 to 7 and an adversary that sends forged, overlapping and foreign sums and false reports, broke no promise. Nor did 200 seeds that check the fair schedule.
Two seeds failed the audit itself, which took a vote that left its signer only inside a later certificate for a late signature.

## On many machines

The question was whether idle paths still hurt. Virtual machines of one core at one site, 30,000 transfers a second for 60 s, a million accounts, and every tenth machine silently
cut off from about second 19. Every model check passed. More than 500 machines were refused, so the 1,000 validators had half a core each, without AVX-512.

| Validators; machines | The cut | p99; worst firm; slowest |
|---|---|---|
| 260; 260, before the direct copies to a streaming proposer | 20 s | 1.42; 1.57; 3.3 s |
| 1,000; 498 | 20 s | **3.90**; 4.78; 6.9 s |
| The same | Until the end | **2.41**; 3.51; 4.4 s |
| The same | 20 s | **3.00**; 3.46; 4.2 s |

An earlier run of the 260 is left out, because its load machine lost 65% of its time to other tenants.
**These runs miss the target of 2.0 s at 1,000 validators**; [a later trace](#a-trace-of-1000-validators) has the causes. The traffic is as designed, and a quiet second has a p99 of 1.3 to 1.7 s.

| Median; maximum over the validators | 260 | 1,000, second run |
|---|---|---|
| Consensus messages a height | 23; 449 | 23; 729 |
| All messages a height | 271; 709 | 199; 952 |
| Links busy in 30 s, with the benchmark's reads of all balances | 57; 259 | 79; 953 |
| Cores a validator, mean | 0.131 | 0.139 |

| Wait that remains | What is known |
|---|---|
| The first 14 s of load, in two of the three runs, before any fault | Each of the two lost one round, and so did the warm-up. In the second run only the two largest firms were above 2.0 s overall. Their admission window, which shrinks after a height of 1.1 intervals, would explain that; its metrics were not kept |
| Rounds lost by running proposers | The three without a fault had proposers that were also an entry node, or shared their core with a member of the committee. No validator had checked their blocks |
| The seconds after the cut and after the return | The third run lost four rounds in 9 s of the cut, and was slow again for 8 s at the return. That was not traced |

**Wrong guess:** the simulator's 0.15 ms a message. A timeout certificate took 120 to 130 ms from its first holder to the median validator, so a whole step probably takes four times the 60 ms that the timers allow.
The simulator also charges an entry node nothing for its API and its reference checks.

| Option | Result |
|---|---|
| 150 ms instead of 60 for a step | Simulated at 1,000 validators with 0.7 ms a message and half a core, two seeds: p99 of 5.1 and 4.1 s against 5.5 and 3.8 s. No gain, so not kept. That setting is also too harsh: its median was 2.2 to 2.9 s, against 1.1 s on the machines |
| Fewer messages at the committee: only collectors relay certificates, and each group has one recipient | Built later as [lanes](#lanes). In that simulation the cost of a message decides the wait |
| Keep entry nodes out of the committee and its machines | Not built. Nothing on the chain says which nodes take clients |

## Other cases

| Case, simulated with 300 validators | p99 |
|---|---|
| 30% of the power relays no block data | 1.25 s |
| A tenth is cut off for 8 s, and returns | 1.09 s |
| The processor time of 100,000 transfers a second, 84% of each core, and a tenth cut off | 1.24 s |
| Sites 80 to 200 ms apart | 1.38 s |
| The same, with an aimed cut | **3.0 s**, scaled to 60 s |
| 30% of the machines are too slow for the load | **4.0 and 5.4 s** in two seeds; their own entry nodes and turns are late |

Between continents each vote step crosses twice, and the report adds a third crossing to the probe. Collectors at each site would save one; that was not built.
A group whose three aggregators all vanish lags until those links close after 4 s, which a random tenth does to about one group in 1,000.

## A trace of 1,000 validators

**Question for 500 machines.** Which stage of a height takes the time, why do running proposers lose rounds, and what does each of five changes gain? The simulator cannot say, because its
costs are guesses. Every validator logs its stages, timeouts, retries and newly used links, and the changes alternate by height.

The machines were again 498 of one core, but others than before: a transfer cost 4.3 to 4.6 µs instead of 5.6. Both runs had 30,000 transfers a second for 60 s and every tenth machine cut off for 20 s,
and passed the model check. The old code did not run alone on these machines, so **the difference from the earlier runs is no measured gain of the changes.** A first attempt had no load, through a mistake in its script.

| Run | Median; p99; worst firm; slowest | Lost rounds |
|---|---|---|
| The first full load of the processes, with the changes alternating | 0.94; **2.41**; 3.27; 4.8 s | 5 |
| The next, with lanes only towards the groups, an early form of the new sum delay, and both longer timers | 0.80; 1.34; 1.78; 2.5 s | 1 |

| Time after the block's own, at the median validator | Proposal | Checked | Polka | Decided | Confirmed |
|---|---|---|---|---|---|
| Without load, about | 20 ms | 20 ms | 50 ms | 80 ms | 120 ms |
| 30,000 a second, about | 25 ms | 50 ms | 110 ms | 160 ms | 240 ms |

**The miss is the cold start, and not the cut.** 2.5% of the first run's sampled rows took over 2.0 s: 2.4% were due in its first 6 s, and 0.2% later.
In its first eight heights a validator had a mean of 2,300 page faults and 46 ms of system time a height, against 260 and 23 ms in the next twelve, and 540 and 19 ms at the second run's start. Probably these virtual machines are slow to touch memory for the first time.

| Wait | What the trace shows |
|---|---|
| A running proposer loses its round | Once under load. It took 4 s for an earlier height, with 11,000 page faults and 0.9 s of its core taken by the host, and was three heights behind at its turn. No validator reported it, so the round ran until 0.6 s after its block was due, and the backlog took 0.3 s more. It was no entry node |
| The same without load | Once in 630 heights. The host took 0.8 s of its core, the committee reported it, and the probes of everyone then kept it busy. The next proposer was on time |
| The clients' first seconds | The first reference checks took 1.0 to 1.2 s, and some on one load machine took 3 s after its generator had paused. The cause was not found |
| The cut | A proposer that vanished in its round delayed the block by 50 ms, and the four that were reported ahead delayed none. Pulls and new parents slow three heights by up to 0.2 s. The chain records the tenth as absent after 13 to 19 heights |
| The return | No round was lost. The committee reports a returning proposer that it has no link to yet or that lags, and 500 to 750 validators then probe it over idle paths |

**Wrong guesses.** A timeout certificate reaches nine tenths of the validators within 40 ms in three of four lost rounds, and within 80 ms in the other. The machines' clocks differed by up to 100 ms, which probably made most of the earlier 125 ms.
So the timers' 60 ms for a step are about right, and on these machines the committee's messages are not the bottleneck.

### Lanes

A member of the committee sent each proposal and certificate to all 96 aggregators, and a collector got two or three sums from each of them. A *lane* is one aggregator of each group and a third of the committee.
Each of the three carries a whole step, so the fastest decides.

The simulation has 1,000 validators, two on a core, the processor time of 20,000 transfers a second, and no fault. With 0.5 ms a message it reproduces the earlier machines' median of 1.1 s, which does not prove that messages were their cause.
One seed of 7 s each. The machines' figures are means over 55 heights, half with the change, and have a standard error of about 5 ms for the first two steps and 7 ms for the confirms.

| Change, each by itself | Simulated: proposal to first confirm certificate; messages a height of the busiest | On the machines: polka, commit and confirm steps |
|---|---|---|
| None | 484 ms; 1,117 | |
| A member of the committee relays only to its lane, and the origin also to the other members | 387 ms; 834 | −5, −6, +13 ms |
| A sum waits in proportion to the power that it lacks, 20 to 120 ms. The old one left at two thirds of the group, which is rarely enough for a quorum, and the rest then waited up to 120 ms. The machines ran a form with three fixed delays | 318 ms; 977 | +1, −3, −10 ms |
| A sum goes to its lane's collector, and to the others only after 100 ms without a certificate. The machines ran it without that hedge | 283 ms; 952 | +3, +1, +2 ms; during the cut +16, +14, +12 ms |
| **All three**, and the rule below | **150 ms; 661** | |
| The first retry of a vote 200 ms later | Not run | No gain: a running validator hardly ever retried. Not kept |
| 600 ms more for a proposer that has streamed | Not run | It decided no round. Not kept |

So lanes gain nothing measurable on fast machines, and much where messages are expensive. The busiest validator's consensus messages fell from 729 a height to 484 in the second run, which lacked the lanes of the sums.

The loss during the cut led to one more rule: an aggregator also serves a lane whose aggregator's vote it lacks. With 300 simulated validators, 0.2 ms a message, and two of the three aggregators of nearly every group silent,
the three steps take 420 ms without it and 125 ms with it. They took 80 ms before the lanes, and that is **the cost**: with cheap messages and a missing member, a step waits 14 ms longer for its sum.
At 1,000 simulated validators with such messages and a tenth cut off, the steps take 142 ms against 170 ms.

A fourth or fifth aggregator, which gets timeouts, complaints and retries, has no lane. It sends only after 300 ms without a certificate, because its paths to the committee are idle. That has no measurement of its own.

With the lanes, 2,000 seeds of random faults with forced groups broke no promise, and the [accountability cases](#accountability-at-1000-validators) were simulated again, one run each.
The split votes were committed after 3 heights and 1. Every node had the proof of the fork after 4.9 s, within the 10 s but later than before, which was not traced.
The p99 was 1.10 s with the evidence flood and 1.21 s with the old votes, against 1.07 s, and no round was lost.

**Not built.** A proposer that knows that it is behind through its own load could give up its turn at once, as in a small set. The others may not conclude that from its height,
because faulty proposers can keep an honest one a few heights behind ([fair-schedule.md](fair-schedule.md)). It would have saved one of the first run's two large delays.
