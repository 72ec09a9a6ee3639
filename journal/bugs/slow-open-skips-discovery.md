# A slow open of the index used up the wait for later validators

- **Found by** a model tester of [the fix for old backups](old-backup-signs-again.md), on real processes.
- **Symptom.** After its index took 7 s to open, a restored validator decided old heights again at once, although every peer was dialing it.
- **Cause.** The discovery period and the grace period of its own record counted from the creation of the machine, before the network runs.
- **Fix.** Both count from the first `EnterHeight`.
- **Cost.** A start that needs either wait no longer overlaps it with the opening of the index and the archive.
- **Test.** `TestSlowStartUsesNoPartOfTheDiscoveryPeriod`.
