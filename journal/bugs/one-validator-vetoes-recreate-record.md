# One faulty validator could block `recreate-signer-record`

**Found by** a model tester of [the first fix](recreate-record-loses-acknowledged.md), on real processes.

**Symptom.** A validator with 2.4% of the power claimed height 1,000,000. The command refused, also with `--lost-validators`, and the chain stayed stalled.

**Cause.** That flag applied only to silent validators, and a probe's answer is unproven.

**Fix.** The flag gives up a validator's blocks whatever it answers. The refusal names it as the last resort, after a catch-up has failed.

**Not chosen.** Requiring a certificate for the claim: one of a later epoch cannot be verified yet, and a validator can have a certificate and withhold the block.

**Test.** `TestSurveyRefusesWhileALaterBlockMayExistUnlessTheOperatorGivesItUp`.
