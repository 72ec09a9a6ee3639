# An honest proposer of a later round cut its block an interval late

- **Found by** a model, in [the work that did not ship](../refused-work.md).
- **Symptom.** A proposer that entered a height in round 1 could propose after the voters' complaints.
- **Cause.** After a parent from the future, each validator waits an interval from its own entry into the height. The others had done so in round 0.
- **Fix.** A proposer that enters a later round together with such a height cuts as soon as the pace allows.
- **Cost.** None.
- **Test.** `TestProposerThatJoinsALaterRoundCutsAtOnceAfterAParentFromTheFuture`.
