# A reference check that timed out named no cause

- **Found by** a test that failed on a busy machine.
- **Symptom.** Without a quorum, a row's error was only "no answer within the timeout".
- **Cause.** The error took its cause from the last lookup that had failed. A slow or silent node can keep the first lookup open beyond the timeout.
- **Fix.** Until a lookup has failed, the cause is the quorum that has not answered.
- **Cost.** None.
- **Test.** `TestTimeoutDuringTheFirstCheckNamesTheMissingQuorum`.
