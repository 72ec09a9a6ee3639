# A home of 0.5.0 that was restored over its directory passed as the original

- **Found by** a model tester of the fixes of the signer mark, on real processes. No release has this.
- **Symptom.** Three homes that `rsync -r` or `cp -r` had restored decided an acknowledged height again, and were named.
- **Cause.** [Two](original-legacy-mark-counts-as-copy.md) [fixes](power-loss-makes-legacy-mark-a-copy.md) had made a new lock file the condition of every copy. The wrong guess was that each restore creates one: these write into it, or skip it.
- **Fix.** A late file with two heights is a copy again, whatever its lock files say. The one exception has all signs of a restart that committed an older block: untouched lock files, a lost round at the lower height,
  and a last write from 20 ms to 10 s after its birth. A lock file's modification counts like its birth.
- **Cost.** `rsync --inplace` still passes if it runs within 10 s of the node's last start, and the backup ends just after a lost round. An original counts as a copy, which is the safe error, if that commit
  took over 10 s after the validator's first signature, or if a power loss followed it before one more height.
- **Test.** `TestLegacyMarkThatIsRestoredBesideItsOldLockFilesIsACopy`. The tester's four kinds of restore are refused, and its power loss resumes.
