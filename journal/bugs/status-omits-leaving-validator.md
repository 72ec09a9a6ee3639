# `governance status` omitted a removed validator that still counted

**Found by** a model tester of governance, from reading.

**Symptom.** A retired validator vanished from the table at once, so its operator could stop it while the set needed it until the end of the epoch.

**Cause.** The API listed only the roster.

**Fix.** `Consortium.leaving_validators` lists the current members whose consensus key the roster lacks, and the table shows them as `leaving`.

**Cost.** During a rotation a validator has two rows.

**Test.** `TestStatusListsARetiredValidatorWhileTheSetHasIt`.
