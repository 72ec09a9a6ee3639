# A revoked key read transfers that were made after its revocation

**Found by** a model tester of the API.

**Symptom.** A paused node answered 4 of 4 reads of a revoked key from the state that it reached after the pause.

**Cause.** Each handler resolved the rights first, and then waited for later blocks.

**Fix.** A caller holds keys, whose rights are looked up at each use. One wrapper around every unary call repeats it if a right changed while it ran.

**Test.** `TestLaggingNodeJudgesAReadOnTheStateOfItsAnswer`.
