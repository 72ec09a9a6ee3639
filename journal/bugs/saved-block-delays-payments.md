# A silent archive delayed every run of a client

- **Found by** a model tester of the client fixes, on real processes. It was a regression of [the saved block](saved-epochs-hide-fork-from-client.md#branches-with-equal-validator-sets), in no release.
- **Symptom.** The client's node had pruned the saved height, and its S3 archive stopped answering. Every run then took 5 s longer, and one with `--timeout 4s` failed.
- **Cause.** The client waited the whole 5 s for each saved height. A block that no node served stays saved, so each run waited again.
- **Fix.** Once a node has served a saved block, the client waits only 250 ms more for the lower ones. No wait for a saved height exceeds half of `Timeout`.
  The request goes on, its answer is compared at the node's next block, check or read, and the file stays until a node has served it.
  A damaged block file, which was deleted silently, now gives a warning.
- **Cost.** An answer that misses the wait shows its fork only after the client may have signed, or not in this run if that ends first. This takes a slow node or archive, and either
  a `Timeout` below 10 s or a higher saved block of the node's own branch, which an earlier or concurrent run has then used already.
- **The first run** still waited, as `silent-archive-delays-first-run`. The client cannot tell a silent archive from a slow one. With the short wait for the highest block too,
  `TestSlowArchiveShowsAForkBeforeTheFirstBlock` fails: the client accepts another branch, where it would pay a row again.
- **Failed attempt.** An immediate error during a known outage, tried with the tests' fake node. The wait fell to 0 s. But on another branch, with an archive that had
  recovered and answered in 2 s, the client accepted the block, where it now stops at the fork. The call that first shows the node an outage would also still wait.
- **Second fix.** A node keeps each pruned height's block hash and next context hash on its own disk. After 100 ms without the commit, the client asks for both through `GetHistoryProofs`, and stops
  waiting if they equal the saved ones. The block hash alone would not do for a confirmed block, whose results only the next context shows. If they differ, the client waits for the commit as before.
- **Tests.** `client/saved_blocks_wait_test.go`, in virtual time.
