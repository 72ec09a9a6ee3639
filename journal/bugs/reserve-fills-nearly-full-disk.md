# The reserve could stop a node at its upgrade

- **Found by** a model tester of the operator's tools, by reading. No release has this.
- **Symptom.** A node of 0.5.0 with an archive and 100 MiB of free space starts this release, which takes all of it for `data/disk-reserve`. Without a retention, it never releases that.
- **Fix.** A start extends it to at most half of the space that is free without it. The first version did not count the existing file, so each restart halved the rest, as a model tester showed.
  After pruning a full disk, the node takes back only what it has released.
- **Rejected.** No reserve without a retention: an operator who sets one after the disk has filled needs it.
- **Cost.** Such a node has a smaller reserve until a later start, and may need more space to prune.
- **Test.** `TestReserveLeavesHalfOfANearlyFullDisk`, `TestPruningTakesBackOnlyTheReserveThatItReleased`.
