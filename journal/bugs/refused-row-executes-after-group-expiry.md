# A row that a pending group had got refused paid once the group had expired

- **Found by** a model tester of the fixes of references.
- **Symptom.** `trade-7` was `refused` because of the pending group `TRADE-7`. The desk paid under a new reference, and a rerun of the first file paid again.
- **Cause.** The first [fix for posted groups](pending-group-lookalike-pays-twice.md) took their rows from the state, and only while they could pay. An expired group has no outcomes, so nothing kept them.
- **Fix.** The index gets the terms of each row at the position of the post, for good. The state's expired groups count too, and the export writes those terms to a successor's reference file.
- **Cost.** The payment of an expired group needs a clearly different reference, as that of a withdrawn one does. A lookalike of an unsettled group of protocol 1 is `unknown` instead of `refused`.
- **Test.** `TestRowsOfAnExpiredGroupStayUsed`, `TestExportFreesTheReferenceOfAPendingGroupOnly`.
