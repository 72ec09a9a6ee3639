# The fixed cost of a height

**Problem.** An idle height cost a validator 14 to 20 ms, of which five pairing checks were 65%: the proposal, its participation data, the polka,
the commit and the confirm certificate. At 100 ms blocks that is a fifth of a validator with 0.7 cores.

All figures are from a shared Xeon (model 207, 2.1 GHz) at a load average of 30 to 57. There, one check consisted of a hash to the curve
(143 µs), a subgroup check (75), a Miller loop over two pairs (720; 430 for one) and a final exponentiation (600).

## Changes

| Change | Gain by itself |
|---|---|
| The participation data is checked in the proposal's call, and the check of the block finds it in the scheme's cache | One final exponentiation and one pair: 4 calls a height instead of 5. See the next table |
| The last 64 hashes to the curve are kept. A validator verifies certificates over the messages that it has signed | 4 of 8 hashes a height, or 0.6 ms (computed) |
| A certificate's key is the cached sum of the set, minus the absent signers. The SDK shares this | See the last table |
| A ping gets one answer. The second was for releases before 0.4.0 | A third of the health messages (computed) |
| An idle node sends at most 10 pings a second | At 1,000 validators, with the row above, 20 messages a second instead of 100 (computed). A delay that causes no stall is then noticed after 100 s instead of 30 |

Milliseconds of a validator's CPU for an idle height: 12 validators with `GOMAXPROCS=1` on two cores, 200 ms blocks, 60 heights, three alternating runs.

| 0.4.0 | Everything but the first row | Everything |
|---|---|---|
| 15.1, 15.6, 15.4 | 14.0, 13.6, 14.5 | 13.2, 13.8, 12.9 |

That is 13% in all, and 5% for the shared call. The middle column also has [the slower signing](bls-library.md) and all other changes since 0.4.0.

Lowest microseconds for a certificate, in two alternating series of `go test ./types -bench VerifyCertificate -cpu 1`. The new ones include a cached hash.

| Validators, signers | Before | After |
|---|---|---|
| 200, 70% | 1,606; 1,939 | 1,481; 1,078 |
| 200, all | 1,703; 1,778 | 1,337; 1,013 |
| 1,000, 70% | 2,247; 2,196 | 2,399; 1,394 |
| 1,000, all | 2,558; 2,352 | 1,700; 993 |

The load moved these more than the change does. By count, 1,000 validators need 300 additions instead of 700, or none instead of 1,000.

**Why the shared call is safe.** It only fills a cache. If it fails, the proposal is verified alone, and the check of the block judges the
participation data as before. The cache remembers no check of a refused call.

## Not built

| Option | Why |
|---|---|
| Defer the proposal's signature to the polka's call | A validator would prevote for a proposal that may be unsigned, and a proposer could equivocate without leaving evidence |
| Defer the confirm certificate to the next proposal | Receipts wait for it, and under load every validator is an entry node |
| Drop the participation check | The data removes validators from absence reports, so a proposer could forge presence |
| Precomputed lines for both points of G2 | The Miller loop fell from 735 to 640 µs, but the lines of a key sum take 270, and that sum differs for each certificate |
| The pairing in AVX-512 IFMA | Counting instructions gave 1.6 times for generic lane operations, and about 2.3 for special ones: at most 30% of a height, on some machines only, for several hundred lines that decide validity |
| Less garbage | Collection was 3 to 4% of the profile, and no site allocated over 7% of a height's 265 kB. 0.4.0 allocated 195 kB |

## What remains

Four calls, which are about half of a height, and three signatures, which are an eighth. The protocol needs each of them, so the roofline with this library
is about 8 ms on this machine. About ten checks lie on a transfer's path, at collectors, voters and the client: 10 to 20 ms, which is little beside a distant quorum's round trips.

**Wrong guess:** that sharing a call would save nearly the whole 17% that the participation check took. Its Miller loop, subgroup check and two
multiplications by a random weight remain. With distant sites and short blocks, most blocks have no participation data, so it gains nothing there.
