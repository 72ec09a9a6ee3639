# A running client accepted two receipts that proved a fork

**Found by** a model tester of the client fixes, on real processes.

**Symptom.** A client paid a row at height 23. All nodes then continued from an old copy of their data. The same client paid the row again at height 3 and reported
no fork, although its two receipts proved one.

**Cause.** Block time rises with the height, so a lower block with a later time is of another branch. The client applied that rule only to the blocks of earlier runs.
Within a run it compared only equal and adjacent heights.

**Fix.** One rule, `isContradictedBy`, serves both. A newly verified block is compared with every remembered one.

**Cost.** Up to 4,096 comparisons of two times for each verified block.

**Test.** `TestLowerBlockWithALaterTimeShowsAForkWithinOneRun`.
