# Freeing the log files of backfilled heights

## Problem

After a state sync, backfill appends the retained heights from the newest to the oldest, while consensus appends new ones to the same files. Pruning removed only a prefix of the files,
and the first has the newest heights, so the log grew to nearly twice its size.

## Options

| Option | Result |
|---|---|
| Remove every file that nothing refers to | Necessary, but not enough. Backfill fills a file of 128 MiB in seconds, so nearly each one also has a new block, which keeps it for the whole retention |
| Separate files for backfill | A second active file, with its own sync and recovery, and a format that 0.5.0 could not open |
| Punch holes | Needs the byte ranges of the pruned heights, and a file system that supports it |
| **Append the remaining heights again** | Chosen. The records are those of a repair by backfill, so the format and the recovery are unchanged |

## Rule

A prune step compacts a file if it removes heights from it, the next step would remove none, and the remaining heights fill at most 75% of it. In a log that was written in order, the second condition never holds,
so an ordinary node reads and writes nothing more. Without the third, the copies would make their new file mixed, and a little dead data would move whole files for ever. That is from reading; it was not run.

The copies are synced after each MiB, so that a vote's sync waits for little. The step then seals them and removes the old file. The first version left that to a later step, which [never came on a full disk](bugs/replaced-disk-cannot-be-pruned-when-full.md).

## Measured

Four validators with 300 retained heights, one of them wiped, under load: its log reached 1.09 and 1.13 times the largest of the others' in two runs, against 1.56 to 1.70 in three before. It was not measured at full size.

## Limits

The candidates are not stored, so a crash in a prune step can leave that step's files until their last height is pruned. A crash between the copy of a commit and that of its confirm certificate leaves the certificate
to the next block or to the peers, like any that was not stored.
