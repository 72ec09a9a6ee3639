# A proposer that still executes the last block costs the chain a round

**Found** on the reference cluster.

**Symptom.** Offered 200,000 transfers a second, the chain lost about eight rounds in 25 s, of 1 to 2.4 s each, while most machines idled.

**Cause.** An overloaded proposer abstained only when it entered its round, and it entered late.

**Fix.** [It passes its turn in advance](../saturation-on-the-cluster.md#a-proposer-that-lags-passes-its-turn).

**Test.** `TestOverloadedValidatorPassesItsNextTurnWhileItWorksOnADecidedBlock` and `TestOnlyABusyValidatorThatIsBehindPassesAnAwaitedTurn`.
