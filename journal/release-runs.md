# The reference cluster before release 0.5.0

**Questions.** One machine has neither the cores nor the links of 200 validators, so these need the 40 machines of the reference cluster.

1. Which stages make up the slowest 1% of a healthy run, between continents and at 100,000 transfers a second? Earlier traces kept only deliveries above 1.7 s.
2. Is the miss with faults at 100,000 a second the product's, or that of a load machine whose host took its time?
3. Where do the 2.7 s go that a restarted validator needs to open its data?
4. What are the figures of the released code, against 0.4.0 on the same machines?

**Method.** A temporary build logged, for every batch, when it was submitted, signed, acknowledged, cut and confirmed, and each stage of each block on each validator. Every run passed the model check.
Hosts took 0 to 50% of a virtual machine's time, differently in each allocation, so only runs on the same machines compare.

## The slowest 1% between continents

**Wrong guess:** that groups of several firms set the p99. They are 12 to 15% of the tail, and without them it falls by 8 to 20 ms.
Three quarters of the tail were plain rows of the largest firms, at the clients' own site. With a distant proposer, their bundles of 300 to 800 rows missed a cut that was 150 to 300 ms away,
while bundles of under 200 rows, sent later, made it. A linger of 200 ms fills more than TCP's initial window, and the link from an entry node to one distant root is idle for longer than its retransmission timeout.
So the bundle took a second round trip.

| Option | Result |
|---|---|
| The entry node splits bundles at 13 kB | Not built. A bundle's hash selects one of six trees, so four pieces mostly share a link, and every validator verifies more signatures at any distance |
| A shorter linger for all firms | Not built. A small firm's signatures would triple |
| **A firm's linger ends at 160 rows, after at least 25 ms** | Chosen, where the upper quartile of the client's round trips is at least 60 ms |

Only the client differed, alternating on one chain at 15,000 a second for 30 s:

| | p99 of all rows, ms | Of the five largest firms | µs a transfer |
|---|---|---|---|
| Before | 1,491, 1,484, 1,486 | 1,503, 1,577, 1,581 | 7.04, 7.05, 7.10 |
| After | 1,542, 1,399, 1,418 | 1,488, 1,331, 1,325 | 7.17, 7.03, 7.18 |

The first run after the change had one proposer that cut 100 ms late. At 100,000 a second and 40 ms the rule gained nothing that the noise showed, and cost the validators 2 to 5% and the client 30% more processor time
in two pairs of 20 s. With 75 ms instead of 25 it still cost 2 to 3% and 16 to 25%. Hence the condition on distance.

**Roofline.** A row of a firm at the furthest site that just misses a cut waits 1,000 ms, 100 to its own node, 100 back to the proposer, and 215 to 240 for the confirm: 1,440 ms. Such firms are now 60% of the tail.
Near witnesses could attest their rows 200 ms sooner, but only because this benchmark keeps every firm's client at one site.

## Failover

| Change | Gain by itself |
|---|---|
| A probe is late after one round trip, not two. It fits any congestion window, and uploads ahead of it have their own allowance | One round trip, 200 ms at the furthest site, by construction; not timed alone |
| Transfers that reach another firm's node go to witnesses at once, unless a validator of their firm has responded in the last 2 s. This needs no field in the request | 250 to 0 ms for the first attestation, in a test with a fake clock |
| [A slow decision starts the probes of coming proposers](failure-tail.md#slow-decisions-as-a-sign) | Found here: two proposers that had been dead for 1.5 s cost one height 1.3 s, which was all of a p99 of 2.7 s |

With three cuts of four machines in one run of 60 s, the first two changes and the linger together moved the p99 from 2.14 to 1.74 s, and the worst firm's from 2.50 to 2.05 s; one run each.

## 100,000 a second

| Allocation | Finding |
|---|---|
| First | A step from no load had a p99 of 2.37 s, and 99% of that tail was in the first 10 s. System time tripled while the validators' heaps grew, since a fresh page is costly in these machines. Slow proposers then cut half of the load |
| Third | Three of the first site's ten machines lost 25 to 50% of their time. The failover itself kept rows under 2.8 s. Six seconds later that site, which has the clients, the substitute entry nodes and the witnesses, had no idle time left. Without the largest firm a quorum needs it, and the p99 was 9.4 s |

So the miss is the product's too: a failover concentrates its work at the clients' site, and nothing moves that work to the idle sites 40 ms away.
Choosing entry nodes and witnesses by response time under load, rather than by the lowest round trip, is the next thing to try.

## A restart

Of the 2.3 s to open a validator's data with 0.8 cores and a cold cache, 1.2 s loaded the snapshot of a million accounts, 0.6 s replayed 160 blocks, and 0.3 s opened the indexes.
The larger loss was a round of 2.25 s, for which too few validators had passed their fence; [restart-time.md](restart-time.md) has that change.

## The released code

A fourth allocation, in which 36 of the 40 machines lacked AVX-512, and the hosts took nothing from the load machines in one sample. It was kept for all rows because its first runs were quiet, so it is the best case.
The build had no trace. Each chain began with 10 million references. Validators ran `b456782c` between continents and `6521f8cb` regionally; the two differ only in the SDK.

| Load | p50; p99; slowest, ms | The worst firm's p99 |
|---|---|---|
| Global, 15,000 | 814; 1,370; 2,379, then 808; 1,392; 2,121, then 792; 1,363; 2,153 | 1,568, 1,584, 1,489 |
| 0.4.0, once, on a new chain | 943; 1,791; 3,793 | |
| Four machines cut off | 861; 1,497; 2,238, then 870; 1,534; 2,266, then 880; 1,528; 2,400 | 1,693, 1,783, 1,784 |
| Sites 2, 3 and 4 | 860; 1,467; 2,511, then 806; 1,401; 2,968, then 806; 1,367; 2,551 | 1,616, 1,696, 1,714 |
| 100 ms blocks | 433; 1,008; 1,984, then 30% of the rows timed out, then 422; 738; 1,535 | 1,475, none, 994 |
| The same after [that bug's fix](bugs/history-proofs-queue-up.md) | 441; 775; 2,183, then 470; 815; 1,763, then 467; 1,631; 2,839 | 1,631, 1,057, 2,059 |
| Regional, 100,000 | 767; 1,322; 2,418 | 2,133 |
| Four machines, site 2, four machines | 815; 1,645; 2,291, then 833; 1,658; 2,870, then 829; 1,966; 2,788 | 2,032, 2,084, 2,348 |
| Regional, 30,000 signatures, on that chain | 875; 2,669; 5,021, then 805; 1,384; 2,352, then 816; 1,371; 1,974 | 3,506, 1,932, 1,579 |

One machine was found lost after the last run with 100 ms blocks, and replaced; whether it caused that run's p99 is unknown. The first run with signatures was the chain's first such load; its cause was not traced. One firm at the second site had the highest p99 in all four runs at 100,000, for an unknown reason.
The releases did not alternate. The ten-minute run, the power loss and the 1,000 validators were not repeated on this code.
