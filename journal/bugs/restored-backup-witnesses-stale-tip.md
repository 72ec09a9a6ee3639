# A restored backup made `recreate-signer-record` skip its checks

**Found by** a model tester of [the second fix](recreate-record-misses-joined-validator.md), on real processes.

**Symptom.** One firm restored a backup, and a second node was stale. The command succeeded beside a running validator that had joined later, and an acknowledged payment was lost.

**Cause.** That fix ignored unknown nodes once a third of the power had kept its records. A backup and a liar answer exactly like such a node.

**Fix.** No answer counts as proof of the tip. The command always listens for 8 s, refuses if any node is ahead, and always needs `--agreed-height`.

**Cost.** 8 s for each run, and one more required flag.

**Test.** `TestSurveyRefusesWhileALaterBlockMayExistUnlessTheOperatorGivesItUp`.
