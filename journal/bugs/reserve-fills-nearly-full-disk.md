# The reserve could stop a node at its upgrade

- **Found by** a model tester of the operator's tools, by reading. No release has this.
- **Symptom.** A node of 0.5.0 with an archive and 100 MiB of free space starts this release, which takes all of it for `data/disk-reserve`. Without a retention, it never releases that.
- **Fix.** A start takes at most half of the free space. After pruning a full disk, the node still takes back the whole reserve.
- **Cost.** Such a node has a smaller reserve until a later start, and may need more space to prune.
- **Test.** `TestReserveLeavesHalfOfANearlyFullDisk`.
