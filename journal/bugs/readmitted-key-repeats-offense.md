# A distant offense of protocol 1 could commit twice (partly fixed)

**Found by.** A model review of the retention rules.

**How it showed.** Only in a test. A key committed several offenses of far-future heights under protocol 1, left the set until all its sets
had expired, and was admitted again.

**Cause.** The registry forgets all but the farthest of those offenses to bound the replicated state, so one of them was admissible again.

**Fix.** From protocol 3, no proposal or rotation registers a key that has an unexpired offense. The registry's index of farthest heights
now covers every unexpired offense, so a node that started from a snapshot gives the same answer.

**Cost.** A validator with such a key needs a new one.

**Test.** `TestKeyIsNotReadmittedUntilItsOffensesHaveExpired`.

**What stays open** is `readmitted-key-repeats-offense`. A key that was readmitted under protocol 2 is in the set already, and the state has no trace of its forgotten offenses.
Refusing all its offenses below the farthest one would make it immune. `TestKnownIssueDistantOffenseOfProtocol1CommitsAgainForAReadmittedKey` shows it.
No rule on the registry can do better: `TestRegistryHasNoTraceOfAForgottenDistantOffense` has two chains with equal registries, of which only one committed the offense.
Validators could refuse to prevote a repeat that their old blocks show. That was not built, because it would not end the issue: one that pruned them or loaded a snapshot cannot tell, and an
entry that also proves another key's offense must be committed, with all of its offenses.

**Protocol 4.** Its upgrade removes every key with an unexpired offense from the roster (`TestUpgradeToProtocol4RemovesAKeyThatProtocol2Readmitted`). Once the key's last set has expired, no offense of it is
admissible. Until then the argument above holds, so that period is an assumption in docs/guarantees.md. Making the key immune meanwhile was rejected, because it still has power.
