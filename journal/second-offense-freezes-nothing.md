# An offense after a release of the bond freezes nothing (open)

- **Found by** a model tester of earlier leads.
- **Symptom.** A validator offended again after `--release-bond`. The evidence committed, and the bond stayed free.
- **Cause.** `Convict` skips a tenure that is convicted already.
- **Why it is open.** The freeze is part of the state root.
- **Needed.** In the next protocol, every committed offense freezes the bond. To keep an offender from undoing each release with old offenses, that can be limited to
  offenses above the height of the last release.
- **Test.** `TestOffenseAfterAReleaseFreezesTheBondAgain`, which is expected to fail.
