# Ed25519 with a table for each registered key

**Problem.** With one row a signature, Ed25519 was 32 of a validator's 53 µs a transfer in 0.4.0, and the target is 30,000 such transfers a second on 0.7
cores: 23 µs for everything. The [weighted sum](signatures.md) is cheap only for thousands of signatures. Calls have tens or hundreds, and
one invalid signature in each 32 makes them five times as expensive. But a consortium has few keys, and they are known.

All figures are from a shared Xeon (model 207, 2.1 GHz) at a load average of 25 to 60. Compare only within a table.

## Design

Each signature is decided by itself: compute `[S]B - [k]A` from two tables, and compare the result with the encoding of `R`. There is no random weight,
no square root and no second pass through the library. A call shares one field inversion among up to 128 signatures.

**Tables.** A prototype with fixed windows of 8 bits took 528 kB a key, and 4.3 to 6.8 µs a signature. That is 127 MB for 240 keys, of a validator's 400.
The others were counted, not run. Entries have 96 bytes.

| Key table | Size | Additions and doublings for the key |
|---|---|---|
| Windows of 8 bits | 384 KiB | 32 |
| Windows of 6 bits | 129 KiB | 43 |
| Signed comb, 8 teeth, 4 planes | 96 KiB | 32 + 3 |
| **Signed comb, 8 teeth, 8 planes** | **48 KiB** | 32 + 7 |

The base point shares the doublings, and has 16 teeth: 16 additions and 6 MiB. With 11 teeth it would take 24 additions and 240 KiB.
With 8 planes, the digits of a comb are a transposed 8 by 8 bit matrix.

**Signatures that do not match.** ZIP-215 accepts `R` if it differs from the computed point by any of the 8 points of small order. The prototype passed
each mismatch to the library, for 47 µs. Decoding `R` would take about 5 µs, or 0.6 for every signature if the lanes did it always. But four of the 8
candidates follow from `(x, y) -> (i*y, i*x)`, and the other four from one addition and a second shared inversion. So the exact cofactored verdict costs 1 µs more, and only for a mismatch.

**Paths.** One description of the point formulas generates three kernels. Everything else, from the digits to the verdict, is the same Go code on every processor.

| Kernel | Field element | Serves |
|---|---|---|
| AVX-512 IFMA, 8 lanes | 5 limbs of 51 bits, carried before a multiplication | Two or more signatures |
| AVX2, 4 lanes | 10 limbs of 25.5 bits, carried after it | The same, without IFMA |
| ADX, 1 lane | 4 words | A single signature |
| Go, 1 lane | That of `filippo.io/edwards25519` | All other processors |

**Which keys.** A state registers its firm, auditor and node keys, in one registry for the process, so no call site changed. A key gets its table on its 16th use,
in the background and one at a time; until then it takes the weighted sum. A table takes 0.4 ms, and the base point's 62 ms. At most 1,024 exist, and a key displaces
the least used one only with twice its recent uses. At first that was the only trigger, and the first loaded block paid for all builds: 250 ms in one run of the SDK.
So a node now also builds the tables when it starts, with a pause after each. Memory grew by 18 MiB with 240 busy keys, and by 56 MiB with 1,240.

## Results

Microseconds a signature with 240 keys, lowest of 12 runs of `go test ./crypto -bench VerifyEd25519Batch -cpu 1`. Medians were 10 to 55% higher.

| Signatures in a call | 1 | 2 | 8 | 32 | 256 | 4,096 | 256, all invalid |
|---|---|---|---|---|---|---|---|
| Weighted sum, with the library's AVX2 | 61 | 35 | 22 | 19 | 15.7 | 8.3 | 72 |
| Tables, Go | 20 | 17 | 14 | 14 | 13.3 | 13.9 | 14.3 |
| Tables, ADX only (an earlier series) | 15 | 11 | 9.1 | 8.5 | 8.8 | | 9.0 |
| **Tables, AVX2** | 13 | 12 | 5.9 | 5.4 | 5.3 | 5.4 | 6.1 |
| **Tables, IFMA** | 12 | 8.8 | 3.0 | 2.5 | 2.5 | 2.5 | 3.5 |

The IFMA row includes [SHA-512 on 8 lanes](multi-buffer-hashing.md), which saves 0.4 µs. So does the AVX2 row on this machine. Under `GODEBUG=cpu.avx512f=off`, a later series gave 14, 11, 5.7, 5.4, 5.3, 5.3 and 6.2, so that is within the noise.

**On a cluster.** 8 validators with `GOMAXPROCS=1` and the load generator shared two cores: 3,000 transfers a second for 20 s, one row a signature, three alternating
runs, all of which passed the model check. The builds differ only in whether keys are registered. "Without AVX-512" is `GODEBUG=cpu.avx512f=off`.

| Microseconds a transfer on a validator | Ed25519, from the profiles | Everything, from the process |
|---|---|---|
| Weighted sum | 19.4, 17.2, 17.0 | 57, 52, 53 |
| **Tables, IFMA** | 5.6, 4.4, 4.4 | 38, 37, 42 |
| Weighted sum, without AVX-512 | 17.1, 13.3, 17.6 | 55, 47, 54 |
| **Tables, AVX2**, without AVX-512 | 9.7, 10.2, 10.6 | 43, 44, 45 |

These are nearly twice the lowest microbenchmark: the host was busy, the caches were shared by nine processes, and entry nodes verify small calls.
A fifth of the AVX2 kernel waited in its prefetch instructions, which points to TLB misses. With the base point's table in huge pages, a further series gave
10.2, 9.8 and 10.8 µs against 10.9, 10.5 and 11.5. The microbenchmark showed no difference. At 10 µs, 30,000 signatures a second take 0.3 cores.

On a later commit, with the reference tables too, everything took 40, 36 and 34 µs, and 43, 39 and 35 without AVX-512. Between those runs, 0.4.0 could not hold the rate on the two cores, so it needs
over 74 µs: two of its runs left rows unanswered, and the third had a p99 of 59 s. Each of these 8 validators is the entry node for an eighth of the rows, and a height's fixed cost is about 4 µs of a transfer.

`zuvaro archive verify` of 169,422 such transfers, whose calls are large, took 3.0, 2.9 and 2.7 s of user time without tables; 2.1, 2.0 and 1.9 s with IFMA; and 2.6, 2.7 and 2.3 s with AVX2.

**Roofline.** A signature is 392 field multiplications of 50 IFMA instructions, on 8 lanes and one port: 2,450 cycles, or about 0.95 µs. The kernels take
about 1.3 µs. The other half is Go: the digits, the reduction of `k`, the inversion and the comparison, at 0.1 to 0.3 µs each. Moving those into lanes
would gain about 0.7 µs, but they would then differ between processors. A call of one signature spends a third of its time on the inversion.

**Wrong guess:** that ADX would do for processors without AVX-512. It only matched the weighted sum of a large call, so the AVX2 kernel was added.
The Go path is slower than the library's AVX2 sum for thousands of signatures, but runs only where the library has no AVX2 either.

## Agreement

Every path is compared with curve25519-voi on all pairs of torsion components in key and `R`, every non-canonical encoding, every flipped bit,
`S + nL`, and in `FuzzVerify`. Real signatures reach the rarest carries with a probability near 2^-190, so each kernel is also compared with the Go path
on limbs at their limits. Nine defects were planted in the generator and the verdict, and the tests found all. **Four of them failed only the limb tests.**
The tests passed under QEMU as arm64, as Haswell and as `qemu64`. No AMD or arm64 hardware was measured.

## Signing

Lowest microseconds for one signature: the standard library 23.4, CIRCL 24.4, curve25519-voi 14.8, and 16.0 with its added randomness, which hashes 1 KiB of padding.
So no library is faster than the one in use. Keeping the expanded key, and putting the noise into the nonce's only hash, gives **14.2** for a randomized signature.

| Not built | Why |
|---|---|
| The lanes above for the nonce's multiple, an estimated 8 µs | Their table lookups depend on the scalar. It would need a second, constant-time set of kernels that handle secrets |
| Nonces prepared in bulk, to share the inversion | They would not depend on the message, so a cloned virtual machine would reveal the key |
