# A restored validator decided old heights again, and was convicted

**Found by** a model tester of the runbooks, on real processes. **Fixed in part.**

**Symptom.** A validator with 20% of the power was restored from a backup of the time when it was the only one. One second later it decided the old heights again, acknowledged
payments on that branch, and lost its bond. It did so even while it was downloading a certified snapshot.

**Cause.** The [fence](../restart-fence.md) asks the validators of the restored state, where the restored ones can exceed the fault budget. It ignored every proof of a later height.

| Fix | Test, which failed without it |
|---|---|
| No fence is set below a height that a verified commit certificate or epoch proof shows, with or without a signer record | `TestRestoredQuorumOfAnOldSetSignsNothingBelowAProvenHeight` |
| If the tip is old enough for its epoch to have ended, the fence first waits for the current validators to dial: a quarter of that age, up to 3 s, or 6 s for a validator that is a quorum alone | `TestRestoredQuorumOfAnOldSetWaitsForLatePeers` |
| A validator with a third of the power always accepts pushed epoch proofs, and stops voting below a proven height after its fence too | `TestValidatorThatCommitsAloneAcceptsPushedEpochProofs`, `TestOnlyAValidatorOfEveryQuorumStopsVotingBelowAProvenHeight` |

The tester's case passes with peers that are paused for 2 s, and with the long download. With a pause of 10 s the validator still forks, but stops within 0.3 s of their return.

**Cost.** After an outage that outlasts its epoch, commits resume up to 3 s later, or 6 s if one validator is a quorum, which can miss the target of 5 s. The same holds for
the first start on a genesis of that age. An epoch proof whose blocks are lost now keeps every node that has it from voting, until it is moved aside.

## Still open

Restored validators that no current one reaches in that time still sign: `isolated-old-backup-signs-again`, in `TestRestoredQuorumOfAnOldSetSignsNothingWhileItIsCutOff`.
Their disks, clocks and messages are exactly those of a chain that was switched off since the backup, and that must resume unaided. No rule can stop one and start the other.
The runbook now excludes such a backup; an empty disk never counts itself.
