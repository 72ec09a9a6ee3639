# Flow control in the SDK

## Problem

Release 0.4.0 had an admission window that a node's first answer freed, 256 submission slots, a resend budget, and an uplink detector that read TCP statistics.
None bounded the work between admission and commit, so a client signed whatever the nodes' pools took, and [overload lowered goodput](bugs/overload-lowers-goodput.md).
Firms with backlogs shared one queue. The detector was blind [behind a proxy](bugs/slow-uplink-file-never-finishes.md).

## Design

Each firm has a queue and two windows; [client/doc.go](../client/doc.go) has the rules. The commit window is the nodes', so the client needs no
controller for the chain. It takes the highest recent claim: other nodes refuse the excess of a false high one, while a false low one would throttle the firm.

The upload window follows the rate of answered bytes. Alternatives that were rejected on paper:

| Option | Why not |
|---|---|
| A target of 250 ms | A delay that the client's bytes do not cause, such as a busy node's, would shrink the window to its minimum |
| A target relative to the lowest recent delay | A full window raises that delay, so it drifts up to its cap. A fixed 2 s is the same with less code |
| Counting rows from the queue to admission | The first sample includes handshakes and epoch proofs, so a distant client would need seconds to start |
| A flag "the link is full", as tried before | A pause of all nodes sets it, and its limits then sustain themselves. A rate recovers with the first prompt answer |

## Measurements

All on four cores of a shared machine. Unless stated, the two clients alternated, and every benchmark run passed the model check.

**Slow uplink.** `transfer submit` to four nodes of 0.4.0, through a local proxy that acknowledges at once and shares the link among connections. One run each, side by side.

| Uplink, rows | Client of 0.4.0 | Upload window |
|---|---|---|
| 128 kbit/s, 10,000 | All `unknown` after 180 s; 2.9 MB | 65 s; 1.0 MB |
| 1 Mbit/s, 30,000 | All `unknown` after 180 s; 22.5 MB | 27 s; 3.2 MB, which take 26 s |
| 20 Mbit/s, 100,000 | 7.0 s; 14.8 MB | 6.9 s; 13.0 MB |

**p99 of `zuvaro bench run`,** in ms, before the corrections below. In the first two rows both clients used nodes of 0.4.0; in the others, those of their own release.

| Workload | 0.4.0 | Now |
|---|---|---|
| 8 validators, 10,000/s for 12 s | 1,068, 1,068, 1,069 | 1,069, 1,064, 1,082 |
| The same, and the first validator is paused after 6.6 s | 1,396, 1,379, 1,340 | 1,343, 1,384, 1,339 |
| Emulated global network, 12 validators, 8,000/s for 15 s from a cold start | 1,767, 1,775, 1,770 | 1,766, 1,767, 1,812 |
| 4 validators on 2 cores, a step from 15,000 to 75,000/s, which is about their capacity | 2,278, 2,550, 1,824 | 1,704, 1,698, 2,395 |
| The same validators, a cold start at 100,000/s for 5 s, above their capacity | 3,248, 3,742, 3,158 | 4,062, 2,911, 3,983 |

## Wrong guesses

**That the window bounds the copies.** The first version limited only the rows that start. At 2.2 times the capacity of 16 validators, 195,000 rows got 315,000 refusals:
batches that were signed under the nodes' large initial window moved to the next node twice a second after it had shrunk. At four times the capacity of 12 validators, with
one row a signature, 532,000 signatures got 1.5 million errors and 509,000 resends for silence, failed probes or omission. Three changes followed, and were not measured apart:
sent work obeys the window too; probes do not move an overloaded firm's batches; and such a firm uses its own node. The same workload then had 140,000 signatures, 109,000 errors and 51,000 resends.
The first run also signed the rows that had timed out, to find their outcomes, so compare the ratios: errors fell from 2.8 to 0.8 a signature, and resends from 0.96 to 0.36. That is not yet none.

**That a quarter of the timeout suffices for a receipt.** In a lasting backlog every row starts at the last allowed moment. With a timeout of 6 to 10 s and receipts after 3 to 4 s, a third of the
executed rows ended as `unknown`. The margin now follows the firm's time to a receipt.

**That the learned linger could go.** Without it (`--max-linger 5ms`), the first workload had 21.0 rows a signature instead of 28.5, 12.7 s of validator CPU instead of 10.5, and a p99 of
1,095 ms instead of 1,064 (one run each). [It](sdk-batching.md) stays.

## Busy or withholding

A node that has served a prefix of a firm's batches looks the same whether it is busy or has begun to withhold. Never resending an answered request delays the failover to 8 s.
So the cost decides: a firm with little work pending resends after one block, as before, and one with a queue waits while its receipts advance.
A node that passes on only some of such a firm's batches can hold the others for up to 10 s, if the firm sends nothing later.
