# 250,000 transfers and 35,000 signatures a second

**Both targets are missed.** This entry has the roofline, what per-height traces showed, and the changes that followed.

Unless stated, figures are single cold runs of 20 to 25 s, with 200 validators on 40 virtual machines of 4 threads. The same work took
twice as long on the slowest machine as on the fastest, and each allocation differs. The workload's rate swings by 15% every 20 s.

## Roofline

The tunnels take 0.3 to 0.45 of a machine's threads, which leaves 0.72 for a validator.

| | 250,000 a second | 35,000 a second, one signature each |
|---|---|---|
| Budget of a transfer at the peak rate, with no idle time | 2.5 µs | 18 µs |
| Cost on an ordinary validator | About 2.3 µs | About 19 µs |
| Largest parts | Execution 27%, signatures 15%, Merkle nodes 12%, decoding and the log 12%, relay 7% | Signatures 45%, relay 13%, garbage collection 8%, execution 6% |

So the median machine would just do, and the slow ones do not. At 180,000 a second the median machine was a third idle, while two were 1 to 2% idle
and the slowest validators committed up to 2.5 s late. They are entry nodes, roots and proposers too, and a late proposer delays a whole block.
The largest firm's machine also indexes and checks that firm, and proposes a ninth of the heights. It was 1% idle at 210,000 a second.

## Results

| Build | Load | p50, p99 in s |
|---|---|---|
| Before (`9c40178`) | 250,000 | 3.3, 16 |
| | 30,000 signatures | 5.5, over 15 |
| Pool and [vector arithmetic](signatures.md#vector-arithmetic-of-our-own) | 250,000 | 3.5, over 15 |
| | 35,000 signatures | 3.5, over 10 |
| The pool alone, `GOMAXPROCS=4` | 35,000 signatures | 5.9, over 10 |
| Pool, eviction, the relay changes and flow control | 210,000 | 4.5, over 10 |
| | 29,000 signatures | 2.4, over 8 |
| The same, and a client without speculative resends | 180,000 | 1.3, 2.8 |
| | 29,000 signatures | 1.9, 4.8 |

Only the run at 180,000 answered every row within the client's timeout, and so passed the model check.

## A few missing batches stopped every validator

**Wrong guess:** that the processors were the only limit. With signatures three times as cheap, 35,000 a second still fell behind on machines that
were half idle, and 88% of the execution came after the proposal. Traces showed why. A slice named 3 to 100 batches that only the proposer had, or that
a slow root had sent to it but not yet down its tree. Under load the pull delay had grown to 220 ms, so every validator stopped at that slice for 200 to 700 ms.

| Change | Reason |
|---|---|
| The proposer pushes the batches that only it has to their roots | It replaces a pull that is certain to come |
| Busy roots send the proposer nothing ahead of their trees, and bundle for 50 ms instead of 110 | A slice then names only batches that have left their root |
| An echoed batch's wait for an announcement counts only while a proposer streams | The votes on a large block outlast the 280 ms, and an announcement goes to every validator |

The three were timed together: 30 validators on 22 threads of one machine, 35,000 signatures a second, alternating, both sides with vector arithmetic.
That layout gives each validator seven times the entry work, and neither side kept up.

| | p50, s | Rows without a receipt after 15 s | Pull requests a validator and height |
|---|---|---|---|
| Before | 8.8, 4.5, 2.8 | 12,986, 822, 60 | 7.9, 14.1, 6.8 |
| After | 2.2, 1.9, 3.5 | 63, 0, 0 | 4.1, 5.1, 3.2 |

**Failed: calling a root busy when its pool exceeds 4 MiB,** as in all runs above. Two flooding firms then took the direct path from the others. In
`TestFirmsThatOfferMoreThanTheNetworkCarriesDoNotDelayTheOthers` with six seeds, their p99 was 1.6 to 7.3 s, against 1.5 to 2.7 s. A root is now busy only
after a block that is large without the batches of any third of the power.

## Resends doubled the load

A busy node is silent or behind for 100 ms now and then, and the SDK then resent every call that it held. The budget of 256 calls was several seconds of
a busy client's traffic. At 29,000 a second, entry nodes admitted 46,000 to 64,000 batches in each of the first heights, against 27,000 to 39,000 without
resends. A copy never comes back down its tree, so its entry node also retried it.

The budget now counts a call once for every 8 batches. Removing it gave the last two rows of the results, but it is what moves calls from a silent
machine within a second. The chosen budget lies between the two measured ones, and was not timed.

A root that was one height behind also dropped up to 2,900 batches a height, because all were early for it. It now keeps twice as many, which was not timed
either. Its limit of relayed batches rose from 8 to 16 MiB, or 7 s of 250,000 a second; the last four rows of the results had that.

## Processor time

Shares of the profiles of one machine's five validators:

| Change | Load | Before | After |
|---|---|---|---|
| A part looks up its pool entries once, and expiry skips retired ones | One signature each | Relay 24% | 13 to 15% |
| The synced log leaves the page cache, but for its last 16 MiB | 210,000 to 250,000 | Writes 6.8, 9.4% | 3.5% |

The first touch of a page costs 3.5 to 5 ms a megabyte in these machines. The heap pays the same while it grows: by about 400 MB in the first
seconds of a load, and by 8 MB a second at 250,000 until the reference window is full. The cost of eviction is that a restart or a lagging peer reads older blocks from the disk.

| Not kept | Result |
|---|---|
| Touching each machine's memory before the run | Writes cost the same; probably the host takes free pages back |
| `GOMAXPROCS=4` instead of 2 | p50 4.6 s against 3.5 s at 250,000 |
| One slice job of 1 MiB instead of two of 512 KiB | p50 2.9 s against 2.4 s at 29,000 signatures |
| Pooling an entry node's bundle instead of each batch | Not built. A small firm's node forwards less than one batch to a tree in each pass |
| Verifying the pool between a polka and the next slices | Not tried [again](signatures.md#verifying-a-batch-once-on-a-node). The machines that decide the p99 have no idle time |

## Three further designs

These runs had 40 validators and their load on one machine of 32 threads, cold, for 10 to 12 s, in alternation. Its speed varied by up to 60%
between runs, and variants ran in a fixed order. None of the designs ran on the cluster, and **none is in the product**.

Flow control and settlement cost no processor time, and about 0.1 s at 200,000 a second:

| p99, s | 200,000 a second | 28,000 signatures a second |
|---|---|---|
| `52c5fe7` | 8.95 (busy host), 1.39, 1.40 | 1.41, 2.05, 1.74 |
| `52c426f` | 1.50, 1.63, 1.45 | 2.18, 2.01, 1.44 |

### Hints for signatures

The square root that decodes a signature's point `R` was 24% of a validator's time. In this design a root relays the x coordinate with each batch, in 32 bytes.
The others check it against the curve and the sign bit, and take the square root if it is wrong, so no verdict changes. In a call of 2,048, a signature took
3.6, 3.2 and 5.4 µs against 6.2, 6.2 and 9.5.

Only edwards25519 builds a point from coordinates, and only curve25519-voi sums points fast, so a pointer cast joins their private layouts.
**Failed:** using edwards25519 alone. Its sum took 11.4, 10.8 and 15.3 µs a signature.

Rejected despite its gain: signature checks would rest on two libraries' private layouts, and the target was still missed. It is worth building again once one library offers both operations.

### Verifying in the idle time

This design verifies the pool in jobs of 768 to 2,048 batches, from the execution of a large block to the next slice, without decoding rows.
It left fewer rows unanswered in an overload, but has no clear gain on top of the hints.

| 35,000 signatures a second, 420,000 rows, busy host | Rows without a receipt | p99, s | Validators' CPU, s |
|---|---|---|---|
| Neither | 397,947, 92,739, 37,444 | Infinite | 280 (stalled), 412, 422 |
| Idle time | 210,336, 21,569, 7,127 | Infinite | 410, 430, 432 |
| Hints | 0, 0, 5,758 | 4.6, 5.0, infinite | 338, 336, 353 |
| Both | 0, 0, 0 | 4.1, 7.5, 4.9 | 339, 358, 346 |

### Fewer allocations for each batch

This design decodes a slice's one-row batches into one array, and reuses the buffers of verification and relaying. It won each of three pairs, but by more than
the profile explains in the second, and the ranges overlap. On 12 shared threads with 12 validators it won two pairs of three. Pooling by the entry node's bundle
was again not built: the pool's lookups are about 4% of a profile.

| Each on top of the last; 35,000 signatures a second, 350,000 rows | Rows without a receipt | p99, s | Validators' CPU, s |
|---|---|---|---|
| Hints | 0, 28, 19 | 3.5, 7.0, 7.7 | 313, 363, 301 |
| Fewer allocations | 0, 0, 0 | 3.5, 1.4, 6.1 | 300, 230, 284 |
| Idle time | 0, 0, 0 | 2.4, 1.4, 6.3 | 287, 240, 293 |

At 250,000 a second, the p99 was 7.6, 1.9 and 3.1 s without hints and 1.6, 3.9 and 7.9 s with them, which shows nothing. The host was busy in the last run.

### The largest firm's machine

**Wrong guess:** that its index and API were its limit. At 210,000 a second they took 1.9 of its 30.9 s of samples, against 0.4 of 23.5 s on the smallest firm's machine.
Spreading them would save at most 5%, so it was not built. Verifying batches as a root or proposer took another 1.5 s.

## What remains

- A proposer on a saturated machine starts late and streams half a block, so the next block is twice as large, and late again. Passing over such a proposer was not tried.
- With [hints](#hints-for-signatures), 35,000 signatures a second had a p99 under 2 s only in the fastest run of one machine.
