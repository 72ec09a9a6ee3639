# A validator's processor time on shared cores

**Problem.** Five validators share four cores, often without AVX-512. For 200,000 transfers a second each may spend 4 µs on a transfer, and for 45,000 with a signature each 17.7 µs, the kernel included.

**Result.** The profile is flat, and the gains are small: the kernel's share for the log, a fifth of a signature check, and a few percent in other places. The [lookahead](lookahead.md) moves work into idle time.

**Method.** Ten validators on an AMD EPYC whose other cores were busy, with `GODEBUG=cpu.avx512f=off` and `GOMAXPROCS=2`. Five had the power and the clients. The five *bystanders* of one quiet firm shared two cores, and stand for
a typical validator among 200. Runs took 25 s on a million accounts, and all passed the model check. One binary varied by 10% between runs, so small changes were compared within one cluster, or by microbenchmarks.

## Totals

µs of user and system time that a bystander spent on a transfer, alternating. The new build also has this period's changes outside this page.

| Load | 0.5.0 | Now |
|---|---|---|
| 100,000 a second | 2.23, 2.24, 2.28 | 2.35, 2.40, 2.43 |
| The same while the virtual machine had to supply fresh pages; an earlier build | 2.58, 2.65 | 2.42, 2.36 |
| 22,000 a second with a signature each | 12.4, 11.6, 11.8 | 11.3, 11.1, 11.2 |
| 20,000 a second, of which 30% wait | 10.5, 10.0, 10.7 | 10.6, 11.3, 11.2; before [the fix](bugs/waiting-rows-slower-than-release.md) 12.4 |
| 15,000 a second, 30% in co-signed groups; an earlier build | 9.2 | 9.4 |
| 100,000 a second, most of the credits in dollars to one account; an earlier build | 2.20 | 2.26 |

**So a plain transfer takes 6% more than in 0.5.0** where fresh pages are cheap. The cause was not isolated. In a mixed cluster, preparation took 14% more and execution 5% more, which points to the lookahead's
rows leaving the cache before they execute.

## Where the time goes

Percent of a validator's time. The cluster has 200 validators with AVX-512; its profiles include no time of the tunnel, which takes another 9% of a machine.

| Stage | Bystander, 100,000 a second | Cluster, 170,000 a second | Bystander, a signature each |
|---|---|---|---|
| Account tree, and the rest of `Finish` | 16 | 10 | 5 |
| Execution | 14 | 14 | 6 |
| Decoding and preparation | 16 | 16 | 6 |
| Signatures | 8 | 7 | 45 |
| Relay and pools | 5 | 9 | 5 |
| Links: TLS and system calls | 6 | 8 | 5 |
| Block log | 3 | 3 | 2 |
| Collector, without barriers | 4 | 9 | 3 |
| Go's scheduler and monitor thread | 8 | not sampled | 6 |

**The loops are not the limit.** On the saturated cluster the consensus loop ran for 15 to 30 ms a second, most of it in a commit of 8 to 18 ms. The relay's loop ran for 35 ms, and the assembler's for about 70 ms.
`Finish` takes 0.3 µs a row, and 0.7 µs of wall time because the five validators of a machine run it together. It ended before the commit certificate arrived.

## Each change by itself

| Change | Method | Before | After |
|---|---|---|---|
| The log keeps only its newest 64 MiB in the page cache, so appends reuse pages | Share of the log's `pwrite` in the cluster's profiles, one run each | 4.2% | 1.1% |
| Ed25519 has 4 planes instead of 8, and a busy key a table of 480 KiB: 300 multiplications instead of 392. With the next row | `BenchmarkVerify`, AVX2, calls of 256: lowest and median µs of 15 runs | 4.8; 5.5 | 3.7; 4.3. Other keys 4.4; 5.3 |
| SHA-512 on 4 lanes of AVX2 | ns for 144 bytes, alternating: lowest and median of 15 | 372; 413 | 227; 233 |
| SHA-256 of long messages two at a time | The same for 4 KiB | 2,637; 2,723 | 1,752; 1,800 |
| Short messages, for which the kernel now loads its state | The same for 80 bytes, two series | 53; 55 and 55; 59 | 55; 61 and 56; 59 |
| A group's first table entries are loaded together, since the kernel cannot prefetch them | Samples in `Verify` for a bystander, both builds in one cluster | 2,069 | 1,975 |
| Needs are counted only for queues of over 16 rows | `BenchmarkQueues` with 30% waiting rows, three builds at once on one core, ms for the slices. 0.5.0 took 88, 89, 103 | 113, 120, 131 | 90, 94, 97 |

For three more, only the removed work was measured, in the cluster's profiles: an entry node compared all pairs of validators for each attestation request (1.8%), a full block after a small one
grew and rehashed the account overlay (1.6%), and each background job grew a new stack (1.0%).

**Costs.** The base point's table takes 12 MiB instead of 6, a key's 60 KiB instead of 48, and up to 64 busy keys 30 MiB more. Four validators at 15,000 a second for 200 s reached 328 MB. A block
that is over 64 MiB behind the log's end is first read from the disk. At 50 rows a signature the new tables gain nothing, because they are no longer in the cache at their next use.

## Tried, and not kept

| Option | Result |
|---|---|
| Tables of 1.7 MiB for busy keys, with 276 multiplications | 4.3 and 4.6 µs against 4.0 and 4.2: cache misses |
| `GOGC=100` with a signature each, for half of the bystanders and then for the others | 3% less time for 100 MB more |
| A timer slack of 500 µs, against the monitor thread's 275 wake-ups a second, which take 3% | No fewer wake-ups |
| Padding eight short messages before hashing them, and a constant initial state for them | No gain |
| In the ordered index: nodes of 16, a search without branches, and a bound on the scan for a node's minimum | Each within the noise |

**Not built.** A relay copies each bundle out of its message and encodes it again for its children, which is a quarter of the allocated bytes. Keeping the message would let one bundle retain uncounted memory.
Decoded rows that share one unscanned allocation with their bytes would save about half of the collector's time, but any write to a row's reference would then corrupt memory.

**Wrong guesses.** That the proposer was slow when its proposal arrived 100 ms after the block's time: the clocks of those machines were 50 to 66 ms behind. And that the first full blocks
were slow in `Finish` because they were the first: they had twice the rows, and first touches added about 85 ms once.
