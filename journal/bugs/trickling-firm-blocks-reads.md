# One firm that trickled its responses made reads time out

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** 10 of 48 reads failed after 30 s, beside 12 healthy firms.
- **Cause.** The fix for slow links added one node after 8, 16 and 32 s, and kept counting on the slow node's power.
- **Fix.** Nodes that take twice as long as another's answer are overdue, and the pass asks as many others as the quorum needs.
  A first version required that answer within the hedge delay; a second tester showed the timeouts again with honest answers of 1.5 s.
- **Test.** `TestTricklingNodeIsReplacedByAsManyAsTheQuorumNeeds`.
