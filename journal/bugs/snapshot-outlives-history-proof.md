# A downloaded snapshot was discarded after 4,096 blocks of catch-up

**Found by** a model, from reading; then reproduced in a test.

**Symptom.** A node that applied 4,200 blocks during the download refused the snapshot as not extending its chain.

**Cause.** The history proof is fetched before the download, and has the hashes of at most 4,096 blocks after the tip.

**Fix.** If those hashes do not cover the tip, the node asks the source for a new proof before it installs the snapshot.

**Test.** `TestSnapshotIsInstalledAfterMoreBlocksThanItsProofHasHashes`.
