# An offense after a release of the bond froze nothing

- **Found by** a model tester of earlier leads.
- **Symptom.** A validator offended again after `--release-bond`. The evidence committed, and the bond stayed free.
- **Cause.** `Convict` skipped a tenure that was convicted already.
- **Fix.** From protocol 3, every committed offense freezes the bond. Limiting that to heights above the last release was rejected: the offender
  chooses the height that it signs, and a graver offense of an earlier height can come to light later.
- **Cost.** Whoever holds a convicted key, also a thief, can freeze the bond again until the key's evidence has expired. A late release avoids a second vote.
- **Test.** `TestOffenseAfterAReleaseFreezesTheBondAgain`. `TestBondIsForfeitedOrReleasedWithoutTheAccusedVote` had asserted the old rule.
