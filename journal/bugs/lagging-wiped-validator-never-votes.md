# A wiped validator that trailed the chain never recreated its signer record

- **Found by** a model tester of [the fix for old backups](old-backup-signs-again.md), on real processes. That fix caused it.
- **Symptom.** With 50 ms blocks, a distant wiped validator stayed 20 to 140 heights behind. When another of the four stopped, the chain stalled.
- **Cause.** The fence waited for the highest proven height, which kept rising.
- **Fix.** It waits for the height that was proven when its other conditions first held. A later one counts only if the last verified epoch has a set that the fence has not asked.
- **Cost.** Such a node still sets its fence one lag later than in 0.3.0.
- **Test.** `TestTrailingValidatorSetsItsFenceAtTheFirstProvenHeightUnlessTheSetChanges`.
