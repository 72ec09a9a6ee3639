# A statement whose end had just passed omitted a block, and so did the next

**Found by** a model tester of the queries, on real processes.

**Symptom.** With links of 80 ms, 7 of 120 statements that were read 5 ms after their end lacked entries, with exit status 0.

**Cause.** A block gets its time when it is proposed. Client and node closed the period at the latest committed block.

**Fix.** Both wait for a block that closes the period, or fail. A statement with a future end is marked as provisional.

**Cost.** A statement at the cut-off waits for about one block, and fails while the chain is halted.

**Tests.** `TestStatementPeriodIsClosedOnlyByABlock`, `TestReadsAtTheEdgeOfWhatIsKnown`.
