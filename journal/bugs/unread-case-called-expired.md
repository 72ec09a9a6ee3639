# A committed case was called expired until the archive scan reached it

- **Found by** a model tester of the operator's tools.
- **Symptom.** After an upgrade or a loss of `evidence/`, a pruning node answered `evidence submit` with `expired` for a case that a block holds. A lost segment delayed the scan of all later heights by 1 s for each of its heights.
- **Cause.** The state of a case ignored the heights that the committed log does not cover. After any failed read, the scan waited for the next poll.
- **Fix.** While heights are uncovered, an expired case counts as unexamined, and a call without another case fails with `NODE_BEHIND`. A fork is still returned, as `verified` and with `unexamined_count`, because its file
  may exist nowhere else. The scan goes on after a failure, up to 256 times a second, and remembers the height; it tries one such height a second when no other is left.
- **Cost.** A node with a gap in its history gives no state for an expired case. While its archive is down, a scanning node tries each uncovered height once.
- **Tests.** `TestCommittedCaseIsNotCalledExpiredBeforeItsBlockIsRead`, `TestLostSegmentDoesNotDelayTheScanOfLaterHeights`.

## Offenses that other evidence committed, and forks

- **Found by** a model tester of the successor tools.
- **Symptom.** An old case was `expired` although another case had committed its offense. While blocks were unread, a committed fork was `expired` too, with the advice to submit smaller files.
- **Cause.** The state forgets expired offenses, and the committed log was searched by case id only.
- **Fix.** An expired case is `committed` if the log has all its offenses, and otherwise `verified` while blocks are unread. The command then advises to wait or to ask another node.
- **Cost.** The log keeps the statement heights of each block in memory, and reads the matching blocks for an expired case.
- **Later fixes.** The new lookup missed [removed entries](removed-case-called-expired.md) and [offenses of two confirms](confirm-offense-called-expired.md).
- **Tests.** `TestExpiredCaseIsCommittedIfOtherEvidenceCommittedItsOffenses`, `TestForkIsNotCalledExpiredWhileBlocksAreUnread`.
