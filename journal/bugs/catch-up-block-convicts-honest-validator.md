# A forged catch-up block convicted an honest validator

**Found by.** A model tester of accountability.

**How it showed.** After a retirement had moved every index, a faulty peer served a block that a quorum of the current set had certified,
but whose header named the previous set. The nodes committed evidence against an honest validator and froze its firm's bond. The evidence
did not verify.

**Cause.** The replica reported the certificate as verified under the set that the header named. The evidence service believed it, and
entered the statement into the cache that spares the checks of a block.

**Fix.** `admitClaim`, the only way into the pool, verifies both signatures under the sets that the statements name, as the replicated state
has them; so does the start for the pending log. Only that check fills the cache. Every file that is exported, returned or stored as a fork
proof first passes the outsider's check. The replica reports a certificate as verified only if the block has its own context. A block that
was certified with an invalid entry is applied by catch-up, with an alarm, and the entry is listed as `invalid` without culprits; `archive
verify` names its height.

**Cost.** Two signature checks for each piece of evidence that a node finds itself, and for each pending or committed entry at a start;
those of committed entries run in the background. A faulty quorum can now make a node that catches up apply a false conviction, with the
alarm, where that node used to halt.

**Test.** `TestStatementsThatACallerFalselyReportsAsVerifiedNameNobody`, `TestCatchUpBlockThatNamesAnEarlierSetAccusesOnlyItsSigners`,
`TestCertifiedBlockWithAnInvalidEntryIsSyncedAndReplayedWithAnAlarm`, `TestVerifyReportsCertifiedEvidenceWithAnInvalidSignature`.

**Limits and other attempts.** A validator that checks such a block as a proposal never votes for it, and halts if the others commit it.
After a restart it fetches the block by catch-up.
