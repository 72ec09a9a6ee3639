# A full disk was never pruned after a power loss had taken the tree of block hashes

- **Found by** a model tester of the operator's tools, on real processes. No release has this.
- **Symptom.** A young replaced disk filled during an outage of the archive, and lost power. The node then restarted every 3 s, and pruned nothing.
- **Cause.** Pruning [waits for the tree](power-loss-ties-payments-to-archive.md), which only a running node extends.
- **Fix.** On a full disk it does not wait, as for a failed index. The node fetches the hashes once it runs.
- **Cost.** If every node does this at once, payments wait until one has read the hashes from its archive.
- **Limit.** By reading, a node whose log still lacks the next segment to prune needs the tree to compare that, and so needs more space.
- **Test.** `TestFullDiskIsPrunedWithoutTheTreeOfBlockHashes`.
