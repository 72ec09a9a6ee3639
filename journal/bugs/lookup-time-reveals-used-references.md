# The duration of a denial showed whether another firm had used a reference

- **Found by** a model tester of reads.
- **Symptom.** A third firm classified 40 of 40 references: 1 ms if used, 21 ms if not. After the fix it is right for 20 of 40.
- **Cause.** An unused reference passed the read barrier twice, and a used one once.
- **Fix.** A lookup by another firm passes only the barrier that follows every denial, which repeats the call if the node was behind. Each denial first waits, without a turn, until 200 ms after its start, which hides the reads of a used reference. A node with an incomplete index or without a reference file now says so for used references too.
- **Rejected.** A barrier before every such lookup: a payee could no longer get its receipt from a stalled chain.
- **Cost.** A denial takes 200 ms, and twice that if a block commits meanwhile.
- **Limit.** A payee's right is known only from the block. So a read that takes longer, as from an archive, or that fails, still shows a use.
- **Test.** `TestDenialOfAReferenceTakesTheSameStepsWhetherOrNotItIsUsed`, `TestIncompleteNodeRevealsNoUseOfAReference`.
