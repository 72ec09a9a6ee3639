# Fork reports could keep an offense out of the chain

- **Found by** a model tester of forks, by reading.
- **Symptom.** A retired quorum can sign a report for each of its heights. Those filled the evidence section of a small set, which excused the omission of a current validator's first offense.
- **Cause.** Reports have no quota, and had the first rank.
- **Fix.** In protocol 5, an offense of a key whose quota is unused ranks before them. Further offenses still follow them, so that one offender cannot delay a report.
- **Test.** `TestForkReportsCannotCrowdOutAFirstOffense`.
