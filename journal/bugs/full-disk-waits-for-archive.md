# After a full disk, a validator waited for a silent archive although the space was back

**Found by.** A model tester of the fixes of archives and disks. No release has this.

**How it showed.** With the S3 service paused, another program filled a validator's disk and deleted its file. The validator stayed down for the 55 s of the test; 0.5.0 resumes in 2 s.

**Cause.** Each retry prunes first, and only a rise of the free space by eight reserves during that pruning ended it early. Space that returned before it, or less space, did not.

**Options.** An absolute amount of free space ends every pruning at once under a quota, where writes fail although the disk reports space. A probe file takes the space that the pruning needs.

**Fix.** Pruning also ends when the disk has two reserves free and it has freed less than two more in 2 s. That timeout doubles with each such end, until the node has run for 5 minutes, so under a quota an upload fits into it after a few tries. No test uses a quota.

**Cost.** With a silent archive, the node resumes 2 s later than in 0.5.0.

**Test.** `TestSilentArchiveDoesNotHoldANodeWithFreeSpace`.
