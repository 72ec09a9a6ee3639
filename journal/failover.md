# The wait of a firm whose machines fail

**Questions for a cluster.** The simulator has no SDK and no attesters' network, and one machine has neither 200 validators' cores nor their links.

- On 40 machines: which waits remain when four machines or a site are silently cut off, between continents and at 100,000 transfers a second?
- On 260 machines, the fewest whose idle paths are slow: do the [vote groups](vote-groups.md) hold there, with a tenth cut off?
- On 1,000, only if they do: does one core carry a validator of that set at 30,000 transfers a second? 260 validators have a quarter of the links and keys.

**Method.** A temporary build logged each wait of every delivery above 1.7 s, and each block's time. The workload had a million accounts and a young index. Every run passed the model check.

**Wrong method, twice.** In the first two sets of runs the site delays were set after the validators had started. The kernel remembers a link's lowest round trip for five minutes, so the relay trees ignored distance,
and a healthy p50 was 1.2 s instead of 0.9 s. Those runs compare with each other, and not with the later ones. A real change of routes has the same effect for that long.

## Each wait of the client and the entry node

| Wait | Found | Change |
|---|---|---|
| The SDK found each of a firm's five nodes silent in turn | A late check took 1.8 s, and 0.5 to 1.1 s came back for the whole outage, whenever an unprobed node was tried | A silent node takes down its operator's others, until they answer a probe |
| A pass waited for its own hedge after the probes had found the node | Up to 0.5 s for each node | The probes wake the passes |
| The first answer of a witness waited for a survey of all endpoints | A round trip to two thirds of the power, by reading | The survey is kept fresh while rows are pending |
| The entry node asked random witnesses, silent and distant ones too | Batches missed a block, were overtaken, and were sent to a third node | The nearest firms, and of those the largest: about 5 attestations for every validator to verify, instead of about 14 |
| It asked another own validator first while one was silent | 250 ms for each | One silent validator ends the wait for its firm |
| The largest firm is every firm's witness, and can fail with it | 250 ms and a further tier | A spare witness, while one has not responded for 2 s |
| Every failed-over firm used the same two nodes | At 100,000 a second their own firms waited 5 s | One more node for each 8,192 of work, and another start for each firm |
| A node that had returned lost its first bundles | 2.6 s | It gets no batches for 3 s |

**Wrong guess:** that a sibling with open requests needs no suspicion, since it has probes of its own. Its probes began with the request, so a check still waited 630 ms. The rule is now whether it has just answered.

**Wrong guess:** that the admission window throttles a firm that moves to other nodes. In its model the slowest batch is the same with and without the gate after no, one or two slow heights. Only three in a row add 18%, which remains.

## Results

Global network, 15,000 a second, cut off for 15 s. The first four changes of the table and the seventh were measured together, and so were the rest with those of [failure-tail.md](failure-tail.md).

| Build | Four machines: p99; worst firm; slowest, s | A site |
|---|---|---|
| `08e27918`, trees without distance | 5.19; 6.65; 7.9 | 2.76; 3.72; 4.5 |
| `9e9512ae`, the same, with the first changes of the client and the entry node | 2.13; 2.36; 2.9 | 2.78; 2.97; 3.9, all from one height of 2.3 s |
| `44d76e68`, with those of consensus and the relays | 1.87; 2.42; 3.8 | 1.56; 1.90; 2.9 |
| `b57e885d`, with the rest | 2.06; 2.58; 3.0 | 1.74; 1.84; 2.7 |
| | 1.75; 2.27; 3.0 | 1.49; 1.75; 2.5 |
| | 1.78; 2.33; 3.3 | 1.49; 1.97; 2.7 |

The last changes ended the waits that they aimed at: a late check now takes 15 to 110 ms. They did not move the worst firm's p99 beyond the noise between allocations.

Regional network, 100,000 a second, four machines or a site cut off:

| Build | p99; worst firm; slowest, s | Finding |
|---|---|---|
| `08e27918`, trees without distance | 14.0; 15.7; 19.9 | Two nodes took all failed-over load |
| `9e9512ae`, the same | 12.3; 16.0; 22.6 | Lost rounds after the cut and the return shrank the windows for 35 s |
| `9e9512ae` | 46.5; 53.0; 57.9 | [Slow machines](slow-machines.md), before any fault |
| `44d76e68` | 5.8; 8.0; 11.6 | One lost round in the first seconds of a new chain. The cut and the return added under 0.5 s |
| `b57e885d` | 3.29; 4.19; 4.6, then 3.15; 4.88; 5.6, then 3.38; 3.92; 5.2 | One load machine lost over 40% of its busy time to the host. The other's firms had 1.77, 1.51 and 3.12 s, so the third run missed on its own. Not traced further |

After all 200 validators were killed, the first receipt came 6.4 s after their start: on one of them, 2.7 s to open its data, 1.5 s to link and hear a quorum, and 1.7 s for the fence's rounds and a lost one.

## What remains

The worst firm is one at the furthest site that fails together with the largest firm. Finding its node silent takes up to 0.6 s: a probe interval, two round trips and the hedge delay.
Its batches then often miss the next block too, while the entry node waits 300 ms for the firm's validator and the relays replace the largest firm's roots. The first two blocks after the cut are confirmed
0.5 to 1.1 s after their time, instead of 0.2 s, since without the largest firm a quorum needs a distant site.

| Option | Why not |
|---|---|
| A field in the request that says that the firm's nodes are down | Not built; [a later rule](release-runs.md#failover) needs none. It would save those 300 ms, for the first requests only |
| One round trip for a probe, instead of two | Built [later](release-runs.md#failover). The worry was that probes wait behind the uploads of the same connection |
| Groups of several firms submit first too | Not built. Their check and attestation add up to 400 ms to 1% of the workload, which sets the healthy p99. But only a benchmark holds several firms' keys in one client |
