# Votes from before an offense released the bond that it froze

- **Found by** a model tester of the upgrade.
- **Symptom.** The firms signed a release, the accused offended again and then submitted it. A unanimous forfeiture failed, because the bond was free.
- **Cause.** The change named no offense.
- **Fix.** Protocol 3 counts each firm's offenses, and the change signs that count; the old encoding stands for 1. An outdated release fails. An outdated forfeiture pays and
  leaves the rest frozen, because the firm could otherwise void every vote by offending again.
- **Rejected.** Signing a time needs no flag, but depends on the signers' clocks, and `governance propose`, which is offline, cannot know whether the chain decodes it.
- **Cost.** After a second offense, a proposal needs `--offense-count`. Protocol 2 keeps the old rule.
- **Test.** `TestVotesFromBeforeAnOffenseDoNotUnfreezeTheBond`.
