# The block log and its syncs

**Problem.** A validator syncs twice a height on the critical path: the block and lock before it precommits, and
the commit before it confirms. On one machine, 200 validators each write 0.7 MB a second to one disk, all at the same
moment. An estimate made before the code was 180 to 320 ms a sync.

## One log

Blocks, locks, positions and commits go to one file, so each step costs one sync. A separate signer file would add a
second, and need an order between the two. That option was not built.

## Write strategy

`go run ./internal/base/vfs/syncbench STRATEGY...` runs 200 writers in one process, each with its own file. A writer writes
696 kB and syncs, then writes 12 kB and syncs. `stream` writes nine tenths of the block in slices during the
preceding 600 ms. Three alternating runs of five heights, on a virtual disk with ext4 and no journal; the machine was
shared but lightly loaded. p67 is when a quorum has synced.

| Strategy | Block sync p67, ms | p99 | Commit sync p67 | CPU a height, ms |
|---|---|---|---|---|
| `fsync` | 86, 69, 80 | 100, 76, 97 | 6.5, 5.2, 5.5 | 1.3 to 1.4 |
| `fdatasync` | 77, 62, 77 | 85, 71, 95 | 6.9, 5.0, 7.2 | 1.2 to 1.7 |
| `fdatasync+keepsize` (fallocate beyond the end) | 70, 69, 79 | 79, 76, 101 | 8.3, 6.0, 6.1 | 1.0 to 1.4 |
| `fdatasync+zerofill` | 58, 55, 57 | 67, 64, 66 | 9.8, 7.0, 7.9 | 0.9 to 1.6 |
| `fdatasync+direct+fallocate` (O_DIRECT) | 127, 84, 114 | 145, 97, 133 | 7.6, 7.0, 7.1 | 1.0 to 1.6 |
| `dsync+direct+zerofill` (one run) | 71 | 98 | 7.4 | 0.9 |
| `fdatasync+stream` (one run) | 100 | 108 | 7.6 | 2.2 |
| `fdatasync+stream+writebehind` (sync_file_range) | 15, 15, 16 | 25, 23, 26 | 10.4, 8.4, 8.5 | 2.8 to 4.2 |
| **`fdatasync+stream+writebehind+keepsize`** | **10, 12, 13** | 15, 15, 20 | 7.0, 6.1, 5.7 | 2.3 to 4.0 |
| `fdatasync+stream+writebehind+fallocate` | 8, 13, 10 | 12, 20, 15 | 4.5, 5.7, 5.3 | 2.4 to 2.8 |
| `fdatasync+stream+writebehind+zerofill` | 9, 8, 9 | 13, 19, 16 | 6.2, 7.3, 5.9 | 2.6 to 2.9 |
| `fdatasync+stream+direct+fallocate` | 11, 13, 14 | 15, 17, 21 | 6.5, 7.0, 7.5 | 2.3 to 2.4 |

**Wrong guess:** that metadata made the sync slow, so that preallocation or O_DIRECT would fix it. The time is the
disk moving 139 MB at once. Only moving the bytes earlier helps, and only if writeback is started explicitly.

**Chosen:** each slice is a record of its own, written on arrival (`Store.AppendSlice`), with write-behind,
preallocation in steps of 4 MiB, and fdatasync. Write-behind gains about 57 ms a height for 2 ms of CPU; preallocation
gains another 3 ms on each sync. The slices of a round that fails stay in the log as unused bytes.

Zero-filling is about 3 ms faster still, but writes every byte twice, and the table omits that cost. O_DIRECT gains
nothing and would need aligned records and a read cache. Preallocation that changes the file's length is within the
noise of the chosen kind, and recovery would have to search the zeros.

## Snapshots on the same disk

**Problem.** In the [fault runs](fault-runs.md), clients stalled for up to 8.3 s while the quorum needed five validators on a disk of
10 MiB a second. A snapshot started the writeback of each MiB without waiting for it, so all of it was queued at once.

A mock confirmed that this suffices: one FIFO queue in virtual time, 10 MiB a second and 30 ms a sync (`throttledFS` in the tests of
`internal/node/replica`). Five logs write 0.7 MB and sync twice a height, beside snapshots of 63 MB. The pause is a multiple of the
last chunk's time. The real throttled disk was not used for these figures.

| Snapshot writer | Slowest two syncs of a height, s | With three snapshots at once | Time of one snapshot, s |
|---|---|---|---|
| No snapshot | 0.37 | | |
| Writeback without waiting | 6.04 | 18.1 | 6 |
| A sync each MiB, no pause | 0.66 | 1.31 | 16 |
| The same, pause 1 | 0.56 | 0.94 | 23 |
| **The same, pause 2** | 0.50 | 0.85 | 34 |
| The same, pause 4 | 0.50 | 0.69 | 58 |
| A sync each 256 KiB, pause 2 | 0.47 | 0.64 | 77 |
| A sync each 4 MiB, pause 2 | 0.73 | 1.73 | 20 |

A slower snapshot keeps expired references in memory for longer, and lengthens the next replay. On an unthrottled virtual disk a
chunk takes 3 to 14 ms. The pauses are timers of the consensus loop, so a shutdown waits for one chunk at most.

**Processor time.** Wrong guess: encoding dominates. In profiles of the 40-machine cluster at 150,000 transfers a second, snapshots took
2.6% of the validators' time, nearly all of it in system calls. The probable cause is the first use of page cache memory, which is slow
in a virtual machine. Each synced chunk is now evicted, so that the next one can reuse its pages. Four files of 380 MB each, alternately:

| | System time, s | Wall time, s |
|---|---|---|
| Pages stay cached | 0.34, 1.13, 1.79, 1.83 | 0.71, 1.51, 2.33, 2.18 |
| **Evicted** | 0.30, 0.33, 0.28, 0.36 | 0.69, 0.74, 0.65, 0.70 |

The cost is that a restart or a peer reads the snapshot from the disk. Log appends took 6.4% in the same profiles; old
parts of the log are [now evicted too](shared-cores.md#each-change-by-itself).

## Torn tail or damage

"Cut at the first bad record" silently drops synced data after a flipped bit. "Any valid record after a bad one means
damage" raises a false alarm after a power loss, because unsynced sectors reach the disk in any order. So each record
states how much of the file had been synced before it, and an empty record follows every sync. Bad bytes are damage
exactly if a later record says that they were synced. The tests cut the tail at every byte, flip every synced byte, and
crash at every write.

After a bad header, recovery searches for the log's random 64-bit ID. A fixed marker could be imitated inside a
transfer or an action, and a forged record could then be replayed.

After a failed fsync, Linux can serve pages from its cache that never reached the disk. Recovery therefore writes the
tail again before it syncs. This rests on reasoning; the in-memory file system does not model it.

## Start-up

A catalog file would cost two more syncs at each rotation. Instead each segment starts with a checkpoint and ends with
an index, so rotation adds one directory sync, and start-up reads one segment. Crashing and reopening a store of five
heights in memory takes 57 µs (`BenchmarkReopenTinyStore`), which matters to the simulator.
