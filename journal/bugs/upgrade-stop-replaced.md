# A second stop for an upgrade cancelled the first

- **Found by** a model tester of the runbooks.
- **Symptom.** After `v2=81` and `v3=1081`, both settled, the chain passed height 81. `protocol-2=H` on protocol 2 was accepted and stopped nothing.
- **Cause.** The state has one stop, which any `ScheduleStop` overwrites.
- **Fix.** `governance submit` refuses a stop or cancellation with another name while a stop is ahead, and `protocol-2` on protocol 2.
  That left proposals from the SDK and from two concurrent commands, so in protocol 3 the ledger refuses them itself. It also refuses the name of a passed stop,
  which every node lists as completed, so that none would stop.
- **Cost.** An upgrade's name serves once. Protocol 2 keeps its rule, and has only the check in the command.
- **Tests.** `TestProposalsLoseNoVoteAndNoStop`, `TestStopOfAnotherUpgradeCancelsNoStop`, `TestStopThatNoNodeWouldObserveIsRefused`, `TestStopReplacesAnotherInProtocol2`.
