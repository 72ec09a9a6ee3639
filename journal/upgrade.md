# The index across the upgrade to protocol 2

## Problem

The keys of index format 4 need the accounts and the amount of each reference, which format 3 lacks. If every node rebuilt its
index at the stop, no firm could pay until that ended.

## Options

| Option | Result |
|---|---|
| Rebuild in place at the first start | Payments wait for the rebuild, and a start before the vote would destroy the index of 0.2.0 |
| Answer from the old index during the rebuild | Not built: a lookalike of an old reference would be paid again meanwhile |
| Convert the old keys, and read a block for each lookalike that a check meets | Not built: still linear in the history, and the outcomes of posted groups need the log anyway |
| **Build in a new directory, which a start before the vote can do ahead** | Chosen. It needs no migration code |

## Measured

One validator on 4 cores of a busy machine, with 10 million references of 16 bytes that 0.2.0 had settled.

| Step | Time |
|---|---|
| Building the index, without statements | 9.6, 11.1 and 11.2 s |
| With statements | 37.0, 37.8 and 37.8 s |
| From the restart at the stop to the first receipt, with statements, index built ahead (one run) | 1.4 s |
| The same, not built ahead (one run) | 37.0 s |

With statements, the new index took 1,367 MB right after the build, against 740 MB for the old one. Its size after all
compactions was not measured.
