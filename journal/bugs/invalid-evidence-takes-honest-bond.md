# A faulty quorum convicted an honest validator, and took its firm's bond

**Found by.** A model tester of accountability, from a documented limit.

**How it showed.** A validator with 70% of the power committed evidence with the bitmap of another and its own signatures. The honest nodes fetched
the block by catch-up, convicted the victim and froze its bond. The forger then voted that bond into its own account. There was no fork.

**Cause.** Execution convicted from the bitmaps. [An earlier fix](catch-up-block-convicts-honest-validator.md) had made catch-up accept such a block.

**Fix.** From protocol 5 on, `Registry.ApplyVerified` checks each entry under the replicated sets, in execution, in replay and in `archive verify`.
An invalid one commits no identity and uses no quota. Validators still never prevote its block. A quorum that applies the conviction certifies another
state, which no honest node follows. It can still forge a snapshot for a node that is far behind.

An invalid entry can now be committed any number of times. The list of cases had marked only the first case of an id as `invalid`, so the second named
the victim; the changed test showed that. It now checks each case.

**Other attempts.** The first version skipped the check in execution whenever the check of the proposal had returned no error. A test's permissive
check then made its nodes convict. Execution now trusts only the cache of verified statements.

**Cost.** None for a node that has verified the entries before. Replay and `archive verify` check two signatures for each entry, on all cores.

**Test.** `TestInvalidEvidenceCommitsNothingFromProtocol5On`, `TestCertifiedBlockWithAnInvalidEntryIsSyncedAndReplayedWithAnAlarm`.
