# With short blocks an offense missed its 20 heights

**Found by.** The simulator, with 50 ms blocks.

**How it showed.** 6 of 572 runs committed an offense later than 20 heights after an honest node had seen it.

**Cause.** The delays of lazy checks, forwards, requests and repeated announcements were fixed times: the lazy check alone took 40 heights
of 50 ms.

**Fix.** Below a block interval of 200 ms those delays shrink in proportion.

**Cost.** With such blocks, the votes of a lost round are verified and forwarded in smaller batches.

**Test.** `TestVotesAtDifferentNodesMeetInTimeWithShortBlocks`.

**Limits and other attempts.** The budget of signature checks is a rate in time, so [a flood of invalid
votes](invalid-votes-hide-equivocation.md) costs more heights when blocks are short.
