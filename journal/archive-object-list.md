# One list of an archive's objects, and damage reports

## Problem

The scrub, `archive verify` and `archive repair` each had their own idea of what an archive holds. Model testers found gaps in all three, and reading found more:

| Object | Scrub | Verify | Repair |
|---|---|---|---|
| Genesis, accounts file | Skipped | Skipped with `--from-height` | |
| Snapshot above the last segment | Skipped | Skipped with `--to-height` | Kept, even if damaged |
| Legacy shards | | Skipped with `--to-height` or `--from-height` | |
| Shards above the last segment | | Skipped | |
| Shards of a firm that the writer does not index | Skipped | | |

Repair on request was a side effect: a reader asked the writer for a block, and hoped that the writer's read would fail too. It did not if the writer had the block in its log or cache,
or if the damage was in the headers, an epoch proof or anything but a segment.

## The list

`listObjects` returns typed entries, and each of the three has a switch over the types, which the linter requires to be exhaustive. One test damages every file of an archive in turn, and requires that
verify names it, and that the scrub and the repair each end the damage. That test reads the directory, not the list, so a new kind of object fails it.

One entry stands for all segments, and one for all shards of a log. An entry for each object was the first idea. A year has about four million shards, verify replays the segments in parallel spans,
and the scrub starts at a random one, so none of them could have consumed such a list in its order.

## Reports

| Option | Result |
|---|---|
| The writer reads the archive for each requested block | Still misses the headers and the other objects, and lets any peer cause downloads |
| Readers repair | They have read-only keys, and one writer is what makes a shared archive safe |
| A new message type | Release 0.5.0 has no way to say which types it knows |
| **A chunk request for a new kind of object** | Chosen. 0.5.0 decodes it and answers that the object is unavailable. The 53 bits of the index hold the object's type and its height, or its log and shard |

A report goes to the validator that `archive.writer` names. If that name is no validator's, the writer is a follower with an unknown key. A validator then sends the report to its firm's followers,
and a follower sends it to its firm's validators, which relay it once.

A report is unproven, and the check of a segment downloads it. So each sender has at most 8 in the queue. Senders whose last report was false share a twentieth of the writer's time, and the others go first.

## Limits

- A writer of 0.5.0 ignores reports. Until it is upgraded, only its own reads and its scrub start a repair.
- A follower that writes with an auditor's key belongs to no firm, and gets no report.
- An invalid snapshot is removed from the manifest, not replaced. The blocks give its state again.
