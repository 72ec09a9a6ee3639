# The duration of a denial showed whether another firm had used a reference

- **Found by** a model tester of reads.
- **Symptom.** A third firm classified 40 of 40 references: 1 ms if used, 21 ms if not. After the fix it is right for 20 of 40.
- **Cause.** An unused reference passed the read barrier twice, and a used one once.
- **Fix.** A lookup by another firm passes only the barrier that follows every denial, which repeats the call if the node was behind. Each denial first waits, without a turn, until 200 ms after its start, which hides the reads of a used reference. A node with an incomplete index or without a reference file now says so for used references too.
- **Rejected.** A barrier before every such lookup: a payee could no longer get its receipt from a stalled chain.
- **Cost.** A denial takes 200 ms, and twice that if a block commits meanwhile.
- **Archives.** A payee's right is known only from the block, so a slow or failing archive still showed a use. Now a node with pruned heights reads a random one at 200 ms, beside the lookup and whatever the reference. A denial follows after five times that read, and if the read fails, every lookup that has found nothing gets its error. A payee's answer waits for neither. That costs one read of the archive for each denial.
- **Also rejected.** Hiding pruned heights from payees, who must be able to get their receipts. A denial at a fixed time whatever the lookup is doing, which tells a payee wrongly that it is party to nothing. An answer of "unknown" on every node that prunes, which no client could end on.
- **Still open.** If only the block of the reference is unreadable or slow, its error or delay shows the use. The only other answer is that wrong denial.
- **Test.** `TestDenialOfAReferenceTakesTheSameStepsWhetherOrNotItIsUsed`, `TestIncompleteNodeRevealsNoUseOfAReference`, `TestSlowArchiveDelaysEveryDenial`, `TestFailingArchiveRevealsNoUseOfAReference`, and the expected failure `TestUnreadableBlockRevealsNoUseOfAReference`.
