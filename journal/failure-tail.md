# The tail when machines fail

**Problem.** With four of 40 machines silently cut off at 150,000 transfers a second, 0.2.0 had a p99 of 2.85 s (target 1.8 s). With a site
cut off, one run of three had 2.8 s (target 2.5 s). A new client's first seconds were slow, for an unknown reason.

**Method.** On 200 validators and 40 four-core virtual machines, a temporary build logged every commit, and each wait of every request in the client.
`internal/testkit/simload` gained `CutOff`: links close 4 s after their first lost message, and clients move after 200 ms. Work takes no time there.
Its p99 is scaled to a run of 60 s.

## Each wait

| Wait | Found | Change |
|---|---|---|
| The client notices a silent entry node or index | 120 to 250 ms | None |
| Its resend | It tried three nodes of the failed machine in turn, with doubling timeouts | It leaves the operator of a node that is down |
| Relays that vanish; batches that only the lost machines held | Children pull, and the client has the batch. Neither caused a slowest batch that was traced | None |
| Roots that vanish | Under overload a batch is neither announced nor sent to the proposer. It tried the next tree, whose root may be gone too, and then waited twice as long | [The retry takes a tree that has just delivered](#simulated) |
| The collectors of a confirm | Two of the three are the next proposers, so they fail with that height. The API asked again after 1 s, and asked everyone after 2 s | [One retry](#simulated) with six more |
| A vanished proposer, 6 s after the cut | 0.45 s: probes ahead began only after a lost round, and stopped under overload | [Suspicion from participation data](#simulated) |
| A proposer that has returned, and is catching up | 1.6 and 2.1 s. It answered the probes, and got the time of one that lacks only the parent | Over 4 heights behind, it counts as abstaining |

## Simulated

Local network, 40 validators, the four largest (31% of the power) cut off at 24 different times. Each row includes those above it.

| Version | p99: median, worst | Slowest batch: median, worst |
|---|---|---|
| Before | 2.39, 2.97 s | 3.02, 3.55 s |
| The confirm is retried | 1.04, 1.49 s | 1.59, 2.07 s |
| Probes for proposers that participation data lacks, and until the due time | 1.05, 1.27 s | 1.52, 1.85 s |

The first row is somewhat pessimistic, because the simulated API repeats its request only at a commit.

With the roots of two consecutive trees cut off, eight entry nodes and the entry nodes' overload rule forced on, the slowest batch of five seeds took 2.11 to 2.19 s.
With a first retry that passes over silent trees it took 1.19 to 1.53 s. It sends nothing more. An entry node with few batches knows less, and gains less.

Global network, 80 validators with firms spread over the sites, one site cut off at 40 different times:

| Proposers that are probed if participation data lacks them | The three worst p99 | Slowest batch |
|---|---|---|
| Rounds 0 to 2, and the next height's round 0 | 3.25, 3.92, 3.94 s | 4.63 s |
| **Rounds 0 to 4 of both heights** | 1.95, 1.96, 2.05 s | 2.71 s |

The three runs had one height with five vanished proposers in a row. What remains is a proposer that vanishes late in its own round.
After a lost round all next proposers are now probed for two heights, instead of 30 s.

| Option | Why not |
|---|---|
| Treat a link as down once the kernel lacks an acknowledgement for 250 ms | Not built. A lost packet or a busy tunnel would rearrange the trees, and a paused process is not covered |
| Probe the next proposer at every height | Not built. Two more messages for each validator and height, to gain about 200 ms in one case |
| 250 ms for a probe's answer, instead of 400 | Not built. A pause of half a second would then cost a round, and with it the work on the block |
| A shorter retry interval in the API | Not built. Its second request goes to all validators, so an overload would become all-to-all traffic |
| The next proposer reuses the lost round's slices | Not built. It would save about 0.4 s at 150,000 a second, in a sixth of such outages |

## On one machine

40 validators on 32 cores at 150,000 a second for 30 s, four of them paused near second 15; `52c5fe7` and `83abf5f` alternately, so with other changes too, and
without the retry above. The host took a tenth of the processors' time. Every run passed the model check.

| Paused power | Slowest transfer after the pause, before | After |
|---|---|---|
| 17% | 7.2 s, in a backlog that began earlier | 1.9 s |
| 31% | 2.3 s | 1.6 s |
| 31% | 1.7 s | 2.5 s, without a lost round; two vanished roots would explain it |

In all six runs the first 7 to 10 s were slower than the rest, without any fault.

## On 40 machines

`52c426f`, one run each, with the model check passed. The four machines hold 17% of the power and include the largest firm's.

| Fault | p99; slowest | Target |
|---|---|---|
| Killed at 15,000 a second, 30 s | 1,109; 1,164 ms | 1,300 ms |
| Cut off at second 30 of 60, 150,000 a second: the whole run | **3,736; 6,225 ms** | 1,800; 2,500 ms |
| The same: the second of the cut | 1,750; 1,958 ms | |
| The same: the worst later second | 1,590 ms | |

The miss is entirely in seconds 1 to 8, before any fault. After the step from no load, the first four blocks of 120,000 to 160,000 transfers
came up to 1.7 s apart, without a lost round; later ones of that size kept the interval. The client's checks took under 300 ms then.
**Wrong guess:** the first use of a fresh virtual machine's memory. In this run 8 GB of each machine had been touched before. The cause is unknown;
the growth of the validators' heaps and tables, and the start of the flow control, were not separated.

## A new client

Only two of a firm's five validators keep its index there. A client that had no status yet asked an own node, and after its refusal the nodes of
the 39 other firms, before the second own node. Those requests also delayed the first probes. It now asks all own nodes first, and probes at once.

| 100 ms blocks, 15,000 a second, 20 s, one run each on different machines | Before | After |
|---|---|---|
| Refused reference checks | 8,184 | 160 |
| p99 of the first second | 866 ms | 240 ms |
| p99; slowest | 485; 926 ms | 258; 362 ms |

The first second is over 1% of a minute, so it set the p99. The load machine of the first run was also noisier: its later seconds had 250 to 435 ms, against 220 to 300.

**Wrong guess:** that the slow first seconds at 150,000 a second were the client's too. In one run a quorum refused the second loaded block, of
an honest proposer on a slow machine, for omitting transfers. The lost round left a backlog that took 10 s to drain. In a second run the new limit on blocks
fell to a quarter of the load after one late block. Both rules have changed since.

## After a stall

After a power loss on all machines, the quorum that ends its fence first must decide alone: a later validator is fenced for two more rounds.
Its first block holds the backlog, and its machines are still starting. The strict deadline ended that round after 1 s, when 143 validators had checked the block.
A round that begins over 4 s after its block was due now makes four heights count as overloaded, so nothing is refused and nobody is demoted.

| 15,000 a second, 25 heights, cold page caches, one run each | Before | After |
|---|---|---|
| From the first process start to the first commit | 5.6 s | 3.5 s |
| From round 1 to the first commit | 2.8 s | 1.2 s |
| From a healed partition of 11 s to the first receipt | 2.2 s | 0.3 s |

The runs differ in more than this rule: the second had other machines, which started 0.9 s sooner, and shorter lost rounds. The rule's own gain is the one lost round.

**Late simulator seeds.** Of 41,229 runs without a faulty validator among 200,000 seeds, 23 resumed after more than 3.5 s and two after more than 5 s.

| Seed at `92f1054` | Time | Cause |
|---|---|---|
| 135316 | 5.04 s | A full disk stopped a needed validator after the faults had ended. Its second fence cost two more rounds |
| 57074 | 6.4 s | Two validators had vanished silently and a third was fenced, so no polka was possible. Rounds after a stall wait `decision_timeout` for it |
| 77630 | 4.6 s | Round 6 lacked the prevotes of two validators, and waited out the rest of its 8 s |

The second is the price of the rule above. A deadline from the validator's own time for the check would avoid it, but was not built: the machines of the real restart differ too much.
