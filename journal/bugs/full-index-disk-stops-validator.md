# A full disk under the index stopped the validator at its next start

- **Found by** a model tester of the storage tools.
- **Symptom.** The node did not vote, and reported a full data disk.
- **Cause.** An error of the first open ended the run. Only later ones were retried.
- **Fix.** The node starts with a closed index, retries in the background and raises an alarm. It waits at most 10 s for the first attempt.
- **Cost.** None.
- **Test.** `TestFailingDiskNeitherFailsTheStartNorDiscardsTheIndex`.
