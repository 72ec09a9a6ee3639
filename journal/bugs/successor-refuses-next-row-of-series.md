# A successor refused the next row of a series to a changed default account

- **Found by** a model tester of the fixes of successor chains.
- **Symptom.** `INV-1` and `INV-1 part 2` had paid the earlier default, and `INV-1 part 3` was refused.
- **Cause.** The original was found for any account of the payee, but the previous value of the counter only for today's.
- **Fix.** That is found by its payee keys too.
- **Test.** `TestSuccessorRefusesChangedReferencesOfItsPredecessor`.
