# Batch signatures

**Problem.** Interactive payments carry one signature a transfer, which every validator checks. 200 validators with 0.68 cores
each held 20,000 a second, and the target is 35,000: 19 µs a transfer for everything. Signature checks were half of a validator's profile.

All figures are from AMD EPYC virtual machines with both threads of a core busy, which nearly doubles a time. Compare only within a table.

## Summing the terms of each key

The library's batch equation has a 253-bit term for the key of every signature. Ours has one for each distinct key, so a signature adds only
its 128-bit weight times `R`. Point and integer arithmetic stay in libraries. Microseconds a signature with 40 keys, one run each, of
`go test ./crypto -run '^$' -bench VerifyEd25519Batch -cpu 1`:

| Signatures in a call | 1 | 8 | 45 | 256 | 2,048 | 8,192 | 2,048, one invalid | 2,048, all invalid | 8,192, all invalid |
|---|---|---|---|---|---|---|---|---|---|
| The library's batch | 84 | 34 | 29 | 24 | 21 | 22 | 70 | 70 | 71 |
| **Summed** (`6fb2859`) | 62 | 27 | 22 | 14 | 11.5 | 10.8 | 30 | 75 | 74 |

Adding the products as integers, and reducing each sum once, took off another 14% at 2,048: 0.58, 0.54 and 0.55 s of CPU against
0.66, 0.62 and 0.66 s, side by side on one core.

**Acceptance is unchanged.** Both equations are cofactored, and the encodings are refused by the same rules. A sum that fails only selects
the signatures that single verification then judges. It is repeated in chunks of 32, which keeps the cost linear. Bisection would be cheaper
for one invalid signature, but costs `n log n` for many.

## Verifying a batch once on a node

An entry node, a root and the next proposers verified a batch on arrival and again in its slice. With 12 validators, the first checks were 14% of
a node's CPU and the slices 35%. A node now remembers the digests of its recent valid batches, signatures included. They were first in two
maps, as in the runs below, which cost an ordinary validator of 200 almost 5% of its CPU in cache misses. A direct-mapped table takes 71, 166 and 114 ns
a digest against 339, 320 and 292 (`BenchmarkRememberDigests`, alternating), and forgets under a tenth of a block of 35,000.

40 validators and the client on 32 threads, 33,000 transfers a second offered for 20 s, `--max-batch 1`, alternating. All runs passed the model check.

| Each on top of the last | Executed a second | p99, s | Cores a validator |
|---|---|---|---|
| Summed terms | 23,300, 26,700, 30,400 | 10.3, 8.2, 3.4 | 0.64, 0.67, 0.68 |
| **Verified once** | 27,300, 26,500, 31,700 | 6.6, 7.4, 2.9 | 0.67, 0.67, 0.68 |
| Pooled batches verified between slices (`d063094`, removed) | 26,400, 28,700, 29,900 | 7.1, 5.2, 3.7 | 0.69, 0.71, 0.70 |

The host's load varied more than the rows do. The second row is kept for the repeats that it removes from the busiest nodes.

**Wrong guess:** that the idle time between a polka and the next first slice was worth filling. The third row verified the pool in groups of 1,024
while no slice waited, within a budget of the last block's batches. It used more CPU, because it decodes twice and its groups are smaller than a
slice, and validators that share a machine already fill each other's gaps. It was not tried with distant sites, where the gap is longer.

## Together

The same machine on a later commit, at 30,000 a second, with the library's batch and no digests, against all kept changes:

| | Executed a second | p99, s | Rows without a receipt after 25 s |
|---|---|---|---|
| Before | 5,000, 11,600, 8,400 | Infinite | 71, 16 and 38% |
| After | 22,700, 25,500, 28,500 | 9.1, 6.3, 3.3 | None |

So 40 validators with 0.7 threads each did not hold 30,000. Both builds still had [unbounded offers](transfer-inclusion.md#a-backlog), which
amplify an overload, so the ratio overstates the saving.

## What remains

With 200 validators on 40 machines at 20,000 a second, a small firm's validator used 22 µs a transfer, and machines 2.1 to 2.9 of their 4 cores (four of them read).
Decoding the signatures took 25%, most of it the square root of `R`; their sum 17%, the pool and relay trees about 20%, execution and roots 7%, garbage collection 5%, and decoding 3%.

| Not built | Why |
|---|---|
| Larger jobs for slices | A slice already has 1,700 such signatures, and 8,192 cost only 6% less than 2,048 |
| Sending the x coordinate of `R`, which replaces the square root by a check | It would save about a fifth, but adds 32 bytes a signature, and the library cannot build a point from coordinates |
| Each validator skips a third of the signatures | A forged transfer would then need only a third of the power to commit, instead of two thirds |
| Weights of 64 bits | About 5%, for a weaker bound than the usual one |
| Field arithmetic with AVX-512 IFMA | No maintained library has it with these acceptance rules |

Registered keys have since got [tables](key-tables.md). The sum above still serves all other keys.
