# Hashing, signature checks and decoding

**Problem.** At 150,000 transfers/s, SHA-256, Ed25519 and decoding took nearly half of a validator's CPU
([block-streaming.md](block-streaming.md)). The aim was to halve their sum with the same hashes, the same acceptance rule and
no cryptographic code of our own. **It fell by 15%.**

All figures are from an AMD EPYC (Zen 5) that ran other work, which slowed some runs by half. Variants were timed alternately,
so compare only within a table.

## Roofline and result

Nanoseconds a transfer on each validator, from the CPU profiles of 10 local validators at 150,000/s for 15 s, with 37 transfers
a signature. Three alternating runs of commit `e8c8109`, without and with the changes below. The roofline is the libraries'
best observed unit cost.

| Work | Roofline | Before | After |
|---|---|---|---|
| Signatures of slices: 11.9 us each | 320 | 487, 406, 445 | 461, 447, 436 |
| Outcome leaves (2 compressions of 43 ns), about 5 nodes of 27 ns, 21 bytes of window entries | 235 | 681, 609, 641 | 530, 509, 451 |
| Decoding slices, of which the batch ids hash 40 bytes | 27 | 168, 132, 156 | 112, 106, 113 |
| Sum | 582 | 1,336, 1,147, 1,242 | 1,103, 1,062, 1,000 |
| Largest resident memory, MB | | 512, 534, 526 | 473, 470, 465 |

Half of the old sum is about the roofline itself. The signature path did not change, so its row shows the noise.

## Merkle nodes

Nanoseconds a 64-byte node, in calls of 128. `go test ./crypto -bench HashPairs` times the selected function.

| Function | Best | Median |
|---|---|---|
| hashtree-bindings, which always selects SHA-NI | 56 | 66 |
| **The same library's 16-lane AVX-512 function, through its C interface** | 27 | 32 |

Another run gave 54 against 37 ns. gohashtree and hashtree's own Go package also prefer SHA-NI; gohashtree was as fast as the
bindings. The cgo call costs little: calls of 16 nodes take 34 ns a node. AVX-512 is used only on Linux with Zen 5 or later, for
whole multiples of 16. The function ends without `VZEROUPPER`, which Intel processors need before SSE code, and no other
processor was measured. It was [later removed](removed-tuning.md).

## Outcome leaves

The benchmark's outcomes have about 59 bytes, four more than fit one compression. Nanoseconds a message of 59 bytes:

| Method | Best | Median |
|---|---|---|
| `sha256.Sum256` | 157 | 179 |
| **One `sha256.New`, reset for each message** | 141 | 165 |
| minio/sha256-simd | 145 | 171 |
| Our own padding, reading the hasher's marshalled state; not kept, since it is part of the primitive | 99 | 120 |
| For comparison, `sha256.Sum256` of 55 bytes | 106 | 122 |

minio's AVX-512 server takes a channel round trip for each message, over 3 us. We found no maintained Go library that exports
multi-buffer hashing of other lengths than 64. A future format should make the leaf's preimage exactly 64 bytes: 27 ns.

`go test ./internal/core/ledger -bench Results`, with AVX-512 nodes in every row. Each row adds one change; medians of 200 runs.

| Change | Nanoseconds a transfer | Stored bytes an outcome |
|---|---|---|
| Whole tree, built in `Finish` | 317 | 64 |
| Runs of 128 leaves are reduced by three levels at once, and those levels are not stored | 269 | 8 |
| A row's encoded bytes are copied from its batch | 241 | 8 |
| One hasher for a batch | 228 | 8 |

The price is that a proof hashes up to 14 outcomes again: 5 us for a batch instead of 0.8. Only the node that answers pays it.
Among 10 validators that came to 12 to 17 ns a transfer, against 2.

## The accounts tree

With AVX-512, more than half of an update is spent outside SHA-256, much of it on cache misses. Nanoseconds a transfer at 15,000 a block, each
variant alternating with the present code in one process, three runs:

| Variant, none kept | Present | Variant |
|---|---|---|
| Gather both stored children and overwrite the changed ones, without branches | 523, 421, 400 | 550, 452, 425 |
| Load the destinations before `applyUpdate` stores to them | 75, 87, 49 | 137, 115, 83 |
| Write a leaf without building a `types.Account`; needs a second exported function | 376, 389, 418 | 355, 363, 385 |

Wrong guesses: that mispredicted branches were the cost, and that stores do not overlap their cache misses.

## Ed25519

Microseconds a signature in voi, with 40 cached keys, best of 61:

| Signatures in a call | 1 | 4 | 16 | 47 | 93 | 94 | 180 | 450 | 900 | 2,048 |
|---|---|---|---|---|---|---|---|---|---|---|
| | 55 | 21.7 | 16.6 | 14.5 | 14.2 | 15.2 | 13.2 | 11.9 | 10.9 | 10.3 |

A slice at 150,000/s has about 400 signatures, already far above the change from Straus to Pippenger at 94. Wrong guess: that the
profile's 22 us came from small batches or repeated work. The same call of 450 takes 12 to 19 us as the load on the host varies.
Of its 11.9 us, 4.0 go to decompressing `R` and SHA-512, and the rest to the multiscalar multiplication.

| Option, none kept | Result |
|---|---|
| Pooled verifiers and one buffer for all messages | 1% less time |
| ed25519consensus | About three times slower |
| narya-ed25519, with AVX-512 IFMA | Not run. Its README calls it alpha, and it has no ZIP-215 mode |
| Summing the terms of equal keys, which voi does not do | It would be our own batch equation. voi's multiplication of that size takes 3.9 us, so a signature would take about 8. [Built later](signatures.md) |

## Decoding

`go test ./types -bench DecodeSlice`, with the batch ids and garbage collection. Nanoseconds a transfer, of 25 runs:

| Change | Best | Median |
|---|---|---|
| Before | 167 | 232 |
| Integers of up to 8 bytes are read as one word | 144 | 220 |
| References alias the batch: 64 bytes allocated a transfer instead of 106 | 116 | 164 |
| A branch for one-byte integers, which simplifies the other two paths | 113 | 167 |
| References are checked 8 bytes at a time (not kept) | 112 | 164 |

A retained reference now keeps its whole slice alive. The remaining allocation is the 56-byte `types.Transfer`, which the
public interface exposes.

## Hashes that remain

Every validator signs both roots, so none can skip a leaf or a node. A slice's bytes are hashed for the slice and for the batch
ids, and a third time as shards if the slice is erasure-coded. Each pass costs about 30 ns a transfer.

Leaves and nodes have since got [their own multi-buffer routines](multi-buffer-hashing.md), and Ed25519 [tables](key-tables.md).
