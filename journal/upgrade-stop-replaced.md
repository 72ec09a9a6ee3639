# A second stop for an upgrade cancelled the first

- **Found by** a model tester of the runbooks.
- **Symptom.** After `v2=81` and `v3=1081`, both settled, the chain passed height 81. `protocol-2=H` on protocol 2 was accepted and stopped nothing.
- **Cause.** The state has one stop, which any `ScheduleStop` overwrites.
- **Fix.** `governance submit` refuses a stop or cancellation with another name while a stop is ahead, and `protocol-2` on protocol 2.
- **Cost.** None.
- **Open.** The ledger still executes such a proposal from the SDK, or from two concurrent commands. Refusing it changes execution, and needs a new protocol.
  `TestStopOfAnotherUpgradeCancelsNoStop` is expected to fail.
- **Test.** `TestProposalsLoseNoVoteAndNoStop`.
