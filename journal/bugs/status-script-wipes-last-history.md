# A script that trusted `zuvaro status` wiped the last copy of the history

- **Found by** a model tester of other testers' leads, on real processes.
- **Symptom.** New machines reached one peer, at 5 Mbit/s. Each passed at height 1 of 21, no node named it as recovering, and half of the acknowledged payments ended on no disk.
- **Cause.** [The exit status ignored readiness](status-passes-before-validator-recovers.md). Besides, a node lacked history only below its own tip, and was behind only by the word of a third of the power, although it held a certificate.
- **Fix.** A certified height also shows that a node is behind. A node tells its peers that it lacks history while it catches up, is below its mark or has no signer record. A follower has no fence, so it is ready only with a block of the last 30 s.
- **Cost.** Peers also name a validator that catches up after an outage.
- **Test.** `TestWipedValidatorThatReachesOnePeerFailsItsStatusAndIsNamed`, and `behind a proven height` in `TestReportGivesTheCauseOfMissingVotesAndHistory`.
