# A proof file of empty objects took 2,300 times its size in memory

**Found by** a model tester of codecs.

**Symptom.** One anonymous request of 8 MB ended a validator that had 4 GiB. So did `zuvaro verify`, and a client that got the file from an endpoint.

**Cause.** Each `{}` became a whole structure, which was encoded again, and both texts became trees of maps for the check of the canonical form.

**Fix.** `types.DecodeJSON`, which every reader of proofs, genesis files, proposals, drafts and votes uses, first walks the text along the target type. It charges each list element and pointer target its size, and refuses
a text that needs more than twice its length plus 256 KiB. The canonical check compares streaming digests, so a long list of numbers takes no memory either. The TypeScript parser counts values against the file's length.

**Not taken.** Counting braces misses `[0,0]` and `[null,null]`, for which the decoder also allocates. Counting all values would refuse the honest list of removed indexes, whose elements have two bytes.

**Cost.** COST_JSON

**Test.** `TestIncompleteListElementsAreRefusedBeforeTheyAreAllocated`, and `refuses a list of empty objects before it holds them` in `web/test`.
