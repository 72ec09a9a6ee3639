# A proof file of empty objects took 2,300 times its size in memory

**Found by** a model tester of codecs.

**Symptom.** One anonymous request of 8 MB ended a validator that had 4 GiB. So did `zuvaro verify`, and a client that got the file from an endpoint.

**Cause.** Each `{}` became a whole structure, which was encoded again, and both texts became trees of maps for the check of the canonical form.

**Fix.** `types.DecodeJSON`, which every reader of proofs, genesis files, proposals, drafts and votes uses, first walks the text along the target type. It charges each list element and pointer target its size, and refuses
a text that needs more than twice its length plus 256 KiB. The canonical check compares streaming digests, so a long list of numbers takes no memory either. The TypeScript parser counts values against the file's length.

**Not taken.** Counting braces misses `[0,0]` and `[null,null]`, for which the decoder also allocates. Counting all values would refuse the honest list of removed indexes, whose elements have two bytes.

**Cost.** A text with over 256 values is read once more; a receipt has fewer, and its check takes the same CPU time (1.31 to 1.32 s for 5,000 before, 1.22 to 1.40 s after). Without that shortcut it took 30% to 90% longer.
`zuvaro verify` on a busy machine, one run each:

| File | CPU time | Peak memory |
|---|---|---|
| 8 MB and 64 MB of `{}` | 0.5 s and 2.6 s | 61 and 172 MiB |
| The same sizes, with just enough white space to pass the charge | 2.2 s and 15.6 s | 214 and 1,403 MiB |
| 8 MB with a million small numbers, the most that pass | 3.2 s | 95 MiB |

The second row came from encoding the empty structures again, so each now counts with nine tenths of that text. The worst padding that passes then takes 673 MiB and 5.4 s for 64 MB, against
1,429 MiB and 12.8 s before; a file of complete epoch proofs takes 491 MiB and 4.0 s (one run each).

At first four million numbers passed, and took 8.6 s, so each element now counts as at least 16 bytes.

**Test.** `TestIncompleteListElementsAreRefusedBeforeTheyAreAllocated`, `TestPaddingDoesNotLetEmptyElementsMultiplyTheMemory`, and `refuses a list of empty objects before it holds them` in `web/test`.
