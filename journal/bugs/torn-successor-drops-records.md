# Synced log records could be dropped without a report

- **Found by** the simulator; see [its journal](../simulator.md#the-first-million-seeds).
- **Symptom.** A sealed segment had a corrupt record, its successor was torn, and the power failed again during recovery. The next start cut
  the damage and all later records as a torn tail, and used an older signer record.
- **Cause.** Recovery removed the successor, the only proof that the segment had been synced, before its own sync mark was durable.
  Likewise, a signer record that was dropped because a sealed segment had lost its end came back at the next start, and that loss was not reported.
- **Fix.** After damage the mark is synced first. Without damage the order stays, so a torn mark never counts as damage in an intact log.
  A dropped signer record is written to the log as an empty one, and the lost end is reported.
- **Cost.** If the mark itself is torn in a damaged log, the signer record is dropped, with a report.
- **Tests.** `TestDamagedSegmentWhoseSuccessorIsTornSurvivesAPowerLossDuringRecovery`,
  `TestLostEndOfASealedSegmentIsReportedAndNoOlderVotingStateReturns`.
