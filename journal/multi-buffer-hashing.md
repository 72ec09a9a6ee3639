# Multi-buffer SHA-2

**Problem.** With 50 rows a signature, hashing was a validator's largest cost: 1.4 of 5.1 µs a transfer in the profile of 0.4.0. A row has a
salt, a leaf and about five Merkle nodes, all short and independent. One SHA-256 at a time is bound by latency, and the standard library
adds about 55 ns a call. [An earlier search](hashing.md) found no maintained library that hashes many messages of other lengths than 64.

| Option | Result |
|---|---|
| Make gohashtree use its AVX-512 routine | It prefers the SHA extension, by a private flag. Clearing that flag halved the microbenchmark and made a node about twice as slow, presumably because the routine ends without `VZEROUPPER`. It also takes only 64 bytes |
| Change the formats so that every preimage has 64 bytes | New receipts and a second verifier, to gain 16 ns a leaf over the chosen option |
| **Our own kernels, from one generator** | Chosen. The formats stay. The same generator gives SHA-512, which [Ed25519](key-tables.md) needs |

## Design

The AVX-512 kernel compresses one block of each of 16 lanes and returns, so the garbage collector never waits for more than 400 ns, and every return
follows a `VZEROUPPER`. It pads in registers: a masked load reads exactly the message's remaining bytes, so nothing is copied. A test puts
messages against unreadable pages. Go refills a lane when its message ends, so lengths may differ. A message that is longer than a seventh
of the call goes to the standard library, because it would leave most lanes idle.

Merkle nodes have their own kernel, in which the schedule of the padding block is a constant. Without AVX-512, short messages go two at a time
through the SHA extension, and nodes through gohashtree as before. Other processors use the standard library.

## Results

Nanoseconds a message on a shared Xeon (model 207), lowest of 15 to 30 runs of `go test ./internal/base/multihash -bench . -cpu 1`. Medians were 5 to 25% higher.

| Messages | Before | SHA extension, two at a time | AVX-512 |
|---|---|---|---|
| Merkle nodes, 128 | 70 | 70 | 34 |
| 36 bytes (a salt), 128 | 109 | 50 | 29 |
| 80 bytes (a leaf), 128 | 158 | 81 | 51 |
| 240 bytes, 128 | 254 | 162 | 97 |
| 4 KiB, 16 | 3,117 | 3,124 | 1,474 |
| 4 KiB, 7 | 3,111 | 3,114 | 3,424 |
| SHA-512 of 144 bytes, 64 | 543 | | 116 |

**Roofline.** A block is about 1,700 vector operations for 16 lanes, on two ports: 53 cycles a lane, or about 20 ns. Bulk data takes 23 ns a block.
The kernel is at its limit, and only fewer blocks can gain more.

**Wrong guess:** that five busy lanes would match the SHA extension. Five messages of 4 KiB took 4,844 ns each against 3,121, so the threshold is seven, at which
short messages gain and long ones lose a tenth. For nodes it is eight.

## On a cluster

4 validators and the load generator on two cores, at 25,000 transfers a second for 20 s and up to 50 rows a signature. Three alternating runs at a load average of 50 to 80,
all of which passed the model check. The builds differ only in whether these kernels are used.

| Microseconds a transfer on a validator | Nodes and messages, from the profiles | Everything, from the process |
|---|---|---|
| gohashtree and the standard library | 1.03, 1.10, 1.12 | 7.8, 6.7, 6.9 |
| **AVX-512** | 0.42, 0.48, 0.73 | 6.0, 6.4, 5.9 |

So the slowdown of the first option does not recur.
