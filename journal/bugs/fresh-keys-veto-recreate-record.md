# A peer with ever new keys could block `recreate-signer-record`

**Found by** a model tester of [the second fix](recreate-record-misses-joined-validator.md), on real processes.

**Symptom.** A host without any registered key claimed height 1,000,000 under a new key at each attempt, and the chain stayed stalled.

**Cause.** The command believes unknown nodes, and its override named single keys.

**Fix.** `--ignore-unknown-nodes` declares all of them irrelevant. Known validators and `--agreed-height` are still checked.

**Not chosen.** Ignoring an unknown node that shows no proof: an honest later validator in the tip's own epoch, or of an earlier release, pushes none.

**Test.** `TestSurveyRefusesWhileALaterBlockMayExistUnlessTheOperatorGivesItUp`.
