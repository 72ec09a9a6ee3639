# One BLS library, in Go

**Problem.** Validators used blst, whose Go bindings [exit at start without ADX](bugs/plain-build-needs-adx.md) unless the person who
builds sets a C flag. The SDK already used gnark-crypto, which selects ADX at run time. Validators had kept blst for one reason:
gnark-crypto multiplies by a scalar in variable time, and a validator signs several times a second while its peers can time it.

All figures are from a shared Xeon (model 207, 2.1 GHz) at a load average of 15 to 57. Compare only within a table.

| Option | Result |
|---|---|
| Document the flag | The state before. The default build stays broken |
| Copy blst into the module, with the flag | Tens of thousands of lines of outside C and assembly to keep current, and still two libraries |
| gnark-crypto, with the scalar split at random for each signature | Not constant-time: the two timings together still depend on the key |
| gnark-crypto verifies, and CIRCL signs (`959d79cb`) | No arithmetic of our own. A signature took 803 µs against blst's 312, and 4.6 ms under the race detector. CIRCL has neither assembly nor the endomorphism for this curve |
| **gnark-crypto, and our own constant-time multiplication on its field** | Chosen. 150 lines, and within about 25% of blst |

A validator signs three times a height, so CIRCL would have added about a tenth to [the cost of a height](height-cost.md).

## The multiplication

`crypto/bls_scalar.go` splits the scalar once, when the key is loaded, into two halves of 128 bits for the curve's endomorphism. It runs 32
windows of 4 bits with complete formulas, reads all 16 multiples for each digit, and adds and subtracts field elements with masks, since
the library's addition branches. The library's multiplication is assembly without branches on x86-64 with ADX and on arm64. Elsewhere its last subtraction branches,
so the point starts with a random Z. The operand of the final inversion is masked too. A review by reading and disassembly found that a zero digit selected the constant point at infinity, which that branch
could reveal; the digits are now 1 to 16.

Deriving the key takes variable time, once for each start of a process. One timing test compared 100,000 multiplications, in random order, by the scalar 2^240 or by a random one, without the slowest fifth.
Welch's t was -0.9 and 0.0, and 1.6 with the portable field arithmetic; the library's own multiplication, as a control, gave -200 to -395. That was on a busy x86-64 machine, and shows no leak above about 0.1%. It does not cover caches or other processors.

Lowest and median microseconds of 12 short runs of `go test ./crypto -bench BLS -cpu 1`, in two alternating series:

| | blst | Now |
|---|---|---|
| Sign, with the hash | 283, 339; 245, 355 | 375, 430; 297, 416 |
| Add 200 signatures | 248, 317; 305, 343 | 262, 308; 228, 298 |
| Verify one signer | 1,640, 1,961; 1,619, 1,930 | 1,419, 1,819; 1,091, 1,895 |

The last row includes a hit in the cache of hashed messages, worth about 140 µs. So the libraries verify about equally fast.

## What it removes

The interface between two libraries, cgo, the C compiler, and the limit on thread stacks [that musl needed](bugs/musl-build-overflows-stack.md).
blst remains in one test, `TestBLSAcceptsAndReturnsTheSameBytesAsBlst`, because stored keys and certificates were made with it.

**Wrong guess:** that a constant-time library in pure Go would be at most half slower than blst. Its hash to the curve and its
multiplication were each far slower than gnark-crypto's, and passing it a point costs a subgroup check of 170 µs.

**What it costs elsewhere.** The race detector instruments Go and not C, so the short tests of package `verify` went from 48 to 66 s of CPU under it.
