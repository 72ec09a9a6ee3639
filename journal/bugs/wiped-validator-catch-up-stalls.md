# A wiped validator never voted if another stopped during its catch-up

- **Found by** a model tester of [the fix for old backups](old-backup-signs-again.md), on real processes. That fix caused it, and [its correction](lagging-wiped-validator-never-votes.md) left it.
- **Symptom.** One of four validators was wiped at height 11, and another was killed at height 22, before the first had caught up. The three that ran committed nothing more.
- **Cause.** The fence waited for the height that was proven at the end of the catch-up: the tip of the stalled chain. The signer record needs a commit above the fence, which needed this node's vote.
- **Fix.** A node without a record sets its fence at the answered positions, as in 0.3.0. It still waits if the last verified epoch has a set that it has not asked.
- **Why that is safe.** It never counts itself, so a quorum of other validators of the latest verified set stood at or below the fence after its start. Any quorum of that set that had passed the fence
  earlier shares an honest member with them. The proven heights above the fence were therefore decided after the start, without this key. This fails only if a third of that set is faulty or [restored](old-backup-signs-again.md#still-open).
- **Rejected.** Recording the first height that is proven after the start: a slow link delays that proof too.
- **Cost.** None within the fault budget.
- **Test.** `TestWipedValidatorSetsItsFenceAtTheAnsweredHeightUnlessTheSetChanges`.
