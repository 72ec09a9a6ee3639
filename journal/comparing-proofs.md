# Comparing many proofs, and double payments

## Problem

Release 0.2.0 compared only certificates, and in a directory only the block hashes of one height. Two real receipts that
settled one reference at heights 2 and 5 gave `no_conflict`. A receipt of height 3 beside another branch's commit of
height 4 passed as a directory, although the pair names every signer. A copied receipt counted twice. The page kept two
files and showed only their joint verdict.

## Options

| Question | Options | Choice |
|---|---|---|
| Verdict of a double payment | A new verdict name, which a program that knows the six names cannot handle. `fork_unattributed` with its own class, although one chain can also pay twice | The class, without `is_fork`; the reason names both causes |
| What is one payment | Firm and reference alone would accuse every pending group, whose legs share the poster's reference. Adding `group_index` would miss a row that is paid alone and as a second leg | The execution: the confirmed context and the group's first index |
| Which certificates to compare | All pairs of files: 5 × 10^11 for a million receipts. Only equal heights: misses forks. Each height with itself and the next one that has a certificate | The last. On 300 random sets from three branches it finds a fork exactly when some pair of files conflicts |
| Unit of a reported fork | Each pair: quadratic output. Height and class: two receipts would be two forks, amnesia and lunatic | One entry a height, with the best evidence and every file involved |
| File version | 2 for every new file, which a 0.2.0 verifier refuses even for its own history. Still 1, which it calls malformed | 2 exactly if a context has version 2 |

## Wrong guesses

- The first test oracle compared only distinct files. One file can hold a fork: its block can contradict its own epoch proof.
- The page first read a dropped folder with `FileSystemDirectoryReader`, which fails with `EncodingError` in Chromium on a page
  opened from disk. It uses `getAsFileSystemHandle`.
