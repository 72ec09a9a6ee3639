# A committed case was called expired after its removal from the list

- **Found by** a model, during the fix of [unread cases](unread-case-called-expired.md). It was the known issue `removed-case-called-expired`.
- **Symptom.** On four processes, a node's list shrank from 4,615 to 405 cases. `evidence submit` then gave `expired` for a file that had been `committed`.
- **Cause.** The state forgets expired offenses, and the committed log kept nothing of the entries that it removed.
- **Fix.** The log `removed` has one bit for each offense of those entries, and the heights of their blocks. If it is damaged or missing, or a crash precedes its write, those blocks count as unread
  and are scanned again. In the same run the file now stays `committed`, also after a restart, and an offense that no block holds is `expired`.
- **Rejected.** Reading the blocks for each submission. An offense can be in any block of the evidence age, so an anonymous call could make a node read weeks of its archive.
- **Cost.** About 11 bytes on disk, and a map entry, for each key, class and 64 heights with a removed offense. They are never freed. A removed case has no `committed_height`.
- **Tests.** `TestRemovedCaseIsStillKnownAsCommitted`, `TestExactlyTheRemovedOffensesAreCommittedAfterARestart`, `TestBlocksOfLostRemovedOffensesAreReadAgain`, `TestCrashAtEveryWriteOfARemovalLosesNoOffense`.
