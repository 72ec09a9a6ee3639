# A wiped validator installed one snapshot after another and never caught up

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** With blocks of 30 ms, a snapshot of 21 MB and a link of 30 Mbit/s, the node installed 17 snapshots in 120 s and stayed hundreds of heights behind.

**Cause.** A download took 200 heights. When it ended, a snapshot 100 heights ahead was on offer, and its download suspended catch-up again.

**Fix.** Until the node has caught up, a further snapshot must be ahead by 100 heights plus twice the block intervals that the last one took. If blocks are too slow,
the lag grows to that distance and the node takes a snapshot again.

**Failed attempt.** Measuring the download by the movement of the target worked in that scenario, but not with short epochs and one source: a busy source
is not asked for epoch proofs, so the target stands still.

**Cost.** A slow source of a snapshot makes the node replay more blocks, up to twice the heights of that delay.

**Test.** `TestNodeCatchesUpByBlocksAfterASnapshotWhoseDownloadTookManyHeights`.
