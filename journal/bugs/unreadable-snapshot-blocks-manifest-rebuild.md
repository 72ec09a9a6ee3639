# One unreadable snapshot stopped the rebuild of a manifest

**Found by** a model tester of the storage fixes, on real processes.

**Symptom.** With a damaged `archive.json` and `EIO` in one snapshot, `archive restore` failed. The node archived nothing and served no pruned height, but was ready.

**Cause.** Earlier fixes each handled one damaged object, and relied on a particular other one. The rebuild took a read error for an outage, and set the archived height only at its end.

**Fix.** Repair depends on no single object. Any readable one among the manifest, the genesis, the accounts file and three segments rules out an outage, for the node and for restore.
The pruned heights count as lost from the loss of the manifest until its rebuild. An unreadable snapshot, or an accounts file that cannot be repaired, is listed with a zero hash; its content is
authenticated as before. Epoch proofs are written before their segment, because a kill between the two left a listed segment that restore could not verify.

**Cost.** A node is not ready during a rebuild. An attempt during an outage makes up to three more requests, or six if listing works.

**Tests.** `TestRepairDependsOnNoSingleObject` tries 240 combinations of up to three flipped, missing or unreadable objects; 112 failed before. The others are beside it in `damage_test.go`.
