# On links with jitter, a restarted validator never catches up

**Found** by a model tester of recovery, before any release had the rate control.

**Symptom.** Four validators at four sites carried 8,000 transfers a second, and each host's one-way delay varied by 0 to 60 or 100 ms. One that restarted after 20 s fetched 0.3 blocks a second, and fell ever further behind.

**Cause.** The holders took each probe that was 25 ms late for a queue at their own uplink. So their rate fell to the floor of 64 KiB/s, below the rate at which the chain grew.

**Fix.** Below a [required rate](../recovery-traffic.md#design), which follows the chain's byte rate, only a delay above 200 ms counts as a queue.

| Case, with heights sampled every 3 s | Before | After |
|---|---|---|
| Jitter of 100 ms | 41 heights behind after 35 s | Within one height after 5, 8 and 5 s |
| Jitter of 60 ms | The tester: never caught up | 5 s |
| The holders are stopped for 60 ms of every 100 | The tester: behind in one run of two | 2 s |

**Cost.** An uplink that is slower than the required rates gets a longer queue during a catch-up. With two simulated holders on 20 Mbit/s and blocks of 2 MiB, nine tenths of the votes waited at most 410 ms instead of 43.
With blocks of 316 kB, they waited 56 ms instead of 54.

**Two further cases** still got the floor: jitter above 200 ms, and any jitter once the latest blocks were nearly empty. The required rate now also follows the blocks that are being served, and suffices for a snapshot in 30 s.
And three probes that are late although the rate is near the floor double the 200 ms, up to three times; each minute undoes one doubling. After empty blocks, a simulated client that needs 316 kB/s gets:

| One-way delays of up to | Before, kB/s | After |
|---|---|---|
| 150 ms | 70 | 472 |
| 400 ms | 70 | 419 |
| 800 ms | 61 | 393 |

The cost is that an uplink which other traffic delays by over 200 ms still serves the required rate. Real processes with a jitter of 300 ms for each host showed no gain: both builds caught up 20 s within 17 s, in one run each.
On uplinks of 10 Mbit/s without jitter, that took 14 s before and 11 s after, at a p99 of 4.0 and 5.2 s.

**Tests.** `TestServingExceedsTheChainRateDespiteJitter` receives 66 kB/s without the first fix and 459 with it. `TestServingKeepsItsRateAfterEmptyBlocksAndUnderLongJitter` has the table. `TestRequiredRateYieldsToASlowerUplink` bounds the cost.
