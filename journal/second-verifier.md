# The second verifier and the status page

## Problem

A proof is only as good as a stranger's ability to check it. With one verifier, the format is whatever that
code does, and nobody can tell whether the docs suffice. The TypeScript verifier was written by a model from
the docs and vectors, with `zuvaro verify` as a black box.

## What the comparison found

The first version passed all 170 vectors. Comparing whole verdicts on 2,500 mutations and 400 signed forks
then gave 219 disagreements, and a later run of 11,500 gave 2 more. None was a wrong culprit, and in none did
a verifier accept something that no quorum had signed.

| Cause | Fix |
|---|---|
| `total_power` of `no_conflict` was unspecified (199 of the 219) | Documented |
| `invalid` or `untrusted` for a file with two faults: the order of checks was unspecified | "Order of checks" in docs/formats.md |
| Go checks the form of a validator set while it parses, even in a skipped epoch proof | Documented and adopted |
| Go parses both files of a pair before it verifies one; the docs said otherwise | Docs corrected |
| The order of two statements of equal height in a pair | Documented and adopted |
| Go accepts a signed `time` above 2^53-1 and a signed balance above 2^63-1 | Adopted at first, because a header that a faulty quorum signed must remain usable as evidence. Both verifiers now call a single such file `invalid`, and still compare two |
| Go reads the escape `\ud800` as U+FFFD (found by a written case, not by a mutation) | Documented and adopted: the verdict shows the signed text |
| Go reads a genesis file with missing or differently cased members | Left: the chain id covers the values |

After these changes, seeds 1 and 2 (11,500 inputs each) gave no disagreement. Seed 2 was not used to find them.

## Options

| Question | Options | Choice |
|---|---|---|
| Test input | Mutated vectors: 81% of 10,000 are `invalid`, and the rest keep their signed content. Forks signed with test keys: 85% of 1,500 are neither `invalid` nor `untrusted` | Both. Only the forks found the statement order and the balance range |
| JSON | `JSON.parse` hides repeated members and rounds integers; a tokenizer library does neither | `jsonc-parser`, with comments off |
| Status page | Rendering in the browser from the API costs the node an evidence list for each viewer. Rendering on the node allows one shared cache | On the node, with `html/template`, which also escapes all text |

`go test -bench . ./web/status` with 40 firms, on a 32-core machine that was shared and overloaded: 2.8 ms to
render the page, which happens at most every 2 s, and 60 µs to serve it from the cache.

## Wrong guesses

- The page first let any dropped genesis or checkpoint replace the trust anchor. An accuser could have sent one
  among the proofs. It now refuses a second anchor.
- The page first asked users to compare a checkpoint's chain id, which a forged checkpoint can copy. It now
  shows the hash of the checkpoint's set.
