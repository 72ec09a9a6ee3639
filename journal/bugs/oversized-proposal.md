# A proposal could make every validator hold many times `max_block_bytes`

**Found by** a model tester of consensus.

**Symptom.** 128 slices of 1 MiB without the first added about 1 GB to each honest node's memory, and 119 MiB to its log.

**Cause.** The size was checked only in slice order, at execution, while pulled slices were decoded and stored in any order.

**Fix.** The assembler sums the slices as they arrive, before it decodes them. Beyond the limit it reports the block as invalid, and ends the pulls that no other block needs. The same attack then added 174 MiB and 16 MiB.

**Test.** `TestOversizedBlockIsRefusedWithoutItsFirstSlice`.
