# Lookalike references

## Problem

The SDK settled `"PAD-1   "`, and the same text in a file paid again, because only the file reader trimmed it. So did a
reference that gained U+200B, and `000123` after a spreadsheet had saved it. Five such pairs paid twice on a devnet.

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Normalize in every client | The JSON API has none, stored references keep their old spelling, and `000123` cannot be normalized |
| Make the folded form the identity | `000123` and `123` could not be two payments, nor `aB` and `Ab` of a base-62 counter |
| Check only in the index | Two spellings in flight at once both pass |
| A second window entry and index key for (folded form, accounts, amount) | Doubles the window, which is 1.2 GB at 300,000 rows a block |
| The second entry only for references that folding changes | Either upper or lower case would pay the double cost |
| **One key: the hash of the folded form, with fingerprints of the spelling and of the terms** | Chosen |

- Lookalikes share a bucket, so a firm could make lookups quadratic. The 65th in the window is a duplicate.
- The fingerprints are XXH64, which a search can match. The key therefore holds the firm in the clear, and only a firm's own
  rows can collide.
- A lookalike is refused and not reported as the repeat. Two real payments can look alike, and a false `settled` would hide one.
- Folding keeps punctuation, `O` against `0`, and dates: `1-23` and `12-3`, or daily payments named by their date, often
  have equal terms. It also keeps digits after the 15th, or a counter of 18 digits would have thousands of lookalikes.
  The file reader refuses what a spreadsheet makes of those.
- `x/text` selects its Unicode tables by the Go version, so consensus reads a generated table whose hash a test pins.

## Measured

`BenchmarkBlock` on 2 cores of a busy 32-core machine, old and new alternately. Nanoseconds of execution for each transfer:

| Accounts, transfers a block | Before | After |
|---|---|---|
| 1,000,000, 15,000 | 566, 575, 615 | 613, 627, 689 |
| 1,000,000, 300,000 | 659, 661, 866 | 694, 704, 865 |
| 10,000,000, 15,000 | 532, 639, 717 | 691, 692, 694 |

The medians rise by 43 to 53 ns; folding 15 ASCII bytes takes 24 ns. The state has the same size. An index entry grows by
10 bytes, and a reference file doubles.

## Columns of a payment file

A list of allowed extra columns would refuse every export that has a beneficiary or a cost center. A list of refused names
alone misses other languages. The reader therefore refuses a filled column by its name, or because it holds a date or a
flag, unless the name says that it is a memo. An instruction under an unknown name and in free text is still ignored, with
the warning.
