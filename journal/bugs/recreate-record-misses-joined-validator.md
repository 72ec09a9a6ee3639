# `recreate-signer-record` did not ask a validator that had joined later

**Found by** a model tester of [the first fix](recreate-record-loses-acknowledged.md), on real processes.

**Symptom.** Three of five validators lost their disks, and the fourth was stale. The fifth had joined since, and ran with every block. All validators that the
wiped nodes knew agreed on the old height, so the command succeeded, and the chain lost an acknowledged payment.

**Cause.** A node knows only the validators of its own tip, and refuses links from other keys.

**Fix.** The command accepts a link from any
key for 8 s, and refuses if that node is ahead. A later validator that is down cannot be noticed, so it also needs `--agreed-height`, and says what to compare.

**Limit.** An operator who confirms a stale height while every later copy is switched off still loses those blocks. No running node has any
trace of them, so nothing can refuse. This is the known issue `stale-agreed-height`; `TestStaleAgreedHeightDiscardsNoAcknowledgedBlock` is expected to fail.

**Test.** `TestSurveyRefusesWhileALaterBlockMayExistUnlessTheOperatorGivesItUp`.
