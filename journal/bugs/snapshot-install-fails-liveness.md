# State sync wrote its snapshot on the consensus loop

- **Found by** a model tester of the limits, on real processes.
- **Symptom.** With a snapshot of 250 MB and syncs of 300 ms, `/livez` gave no answer for 75 s and SIGTERM did nothing. Kubernetes' probe killed the wiped validator every 95 s, so it never returned.
- **Cause.** The write ran in a step of the consensus loop, with a sync for each MiB, and could not be canceled.
- **Fix.** The snapshot is written in the background right after its verification, cancelably, with a sync for each 32 MiB. The loop only resets the tip and renames the file. The staged file has no height in its name, because a snapshot above the tip counts as a loss of the log, and erases the signer record. The write precedes the last proof of ancestry, so catch-up cannot outrun that proof meanwhile. The scrubber's write is cancelable too.
- **Cost.** A snapshot that catch-up overtakes is written in vain. The validator of the case had the state 30 s after its wipe.
- **Test.** `TestDownloadedSnapshotIsWrittenCancelablyAndSavedInConstantTime`.
