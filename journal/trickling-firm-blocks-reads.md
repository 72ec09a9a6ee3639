# One firm that trickled its responses made reads time out

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** 10 of 48 reads failed after 30 s, beside 12 healthy firms.
- **Cause.** The fix for slow links added one node after 8, 16 and 32 s, and kept counting on the slow node's power.
- **Fix.** After another node's prompt answer, the slow nodes are overdue, and the pass asks as many others as the quorum needs.
- **Test.** `TestTricklingNodeIsReplacedByAsManyAsTheQuorumNeeds`.
