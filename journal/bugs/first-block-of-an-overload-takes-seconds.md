# The first block of an overload takes several intervals

**Found** in the simulator, in a trace of a quiet firm's slowest batches.

**Symptom.** A fivefold overload of idle validators began with a height of over 4 s, and a quiet firm waited as long.

**Cause.** An idle node has measured nothing, and assumes a budget of 400,000 or more. Its first block took all that it had verified, however far its own execution had fallen behind.

**Fix.** [A proposer that lags in executing its block lets it grow only to the chain's best recent throughput](../credit-and-pacing.md#the-first-block-of-an-overload).

**Test.** `TestFirstBlockOfAnOverloadHasOnlyWhatItsProposerExecutesInTime`.
