# The archive

**Problem.** Ten years at full rate are 4.7 trillion transfers. A validator must be able to delete history without any
crash, outage or bad object losing it, and still give a receipt for any height.

| Decision | Chosen | Rejected, by reasoning |
|---|---|---|
| Unit | A fixed number of heights an object, so a height determines the name | Copying log files: they hold failed rounds and the signer record, and need a catalog that grows with history |
| Random access | Frames of at least 128 KiB with a table at the end: one size request and two range reads | One stream an object: a receipt would read up to 400 MB |
| Trust | Every read verifies certificates, body and results root | Checksums alone: whoever can write the bucket could hide a used reference from an index rebuild, and a payment would be made twice |
| Progress | The manifest, written after the objects were read back | A local marker: a second truth, which a restore loses |
| Deletion | Verify the segment again immediately before | Trusting the check at upload: 14 days or more lie between the two |
| Reference index | Rebuilt from the segments | Archiving it: it is larger than the segments (45 against 32 bytes a transfer), and cannot be authenticated |
| S3 client | `minio-go` with static keys from the environment | Provider chains and credential files, which can contact metadata or sign-on services |

**Cost of not trusting the storage.** A lookup in a block of 15,000 transfers takes 18 ms from the archive and 8 ms from the
log (p50), which includes decompression.

**Wrong first design.** `Store.ReadCommit` fell through to the archive for pruned heights. But the consensus loop calls it
with a height that a peer chooses, so one message could have made consensus wait for S3. Reads that can reach the archive
are now a separate type, `store.FullHistory`, which only goroutines off the loops use.

**A failed crash test.** Removing an old snapshot did not sync the directory. After a power loss the snapshot came back and
held pruning below its height until the next one was saved. Nothing was lost; the removal now syncs.

## Cost to the main job

`zuvaro bench run`, 4 validators with `GOMAXPROCS=1`, 15,000 transfers a second for 60 s, on a shared machine. Every validator
archives to a directory with `segment_heights=20`. Alternating runs:

| | p99, ms | Cores a validator |
|---|---|---|
| No archive | 1,061, 1,052, 1,060 | 0.161, 0.149, 0.165 |
| Archive | 1,054, 1,063, 1,060 | 0.176, 0.199, 0.189 |

The archiver pauses as long as it works. Unthrottled, it writes and verifies 340,000 to 490,000 transfers a second, so throttled it
should keep up with about 170,000, and less once pruning verifies each segment a second time. No run reached that limit.

In another run with pruning and 250 ms blocks, one validator was killed six times. The ledger model agreed with all 900,000
transfers, all four archives verified with the same last block, and each log ended at 13 MB of the 36 MB or more written.
