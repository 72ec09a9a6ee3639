# `evidence list` skipped pending cases

- **Found by** a model, during the fix of [differing lists](expired-evidence-splits-lists.md). It was the known issue `evidence-list-skips-pending-case`.
- **Symptom.** With more than one page, a case that a fake node held throughout was missing, or listed twice. On seven processes with up to 384 pending cases, about 900 lists showed neither, before or after the fix.
- **Cause.** Pages are selected by offset. A dropped case shifts the later ones, and a block moves a pending case into the part that the client has read.
- **Fix.** A node keeps the relative order of its uncommitted cases: offenses by arrival, then forks by id. The client takes a page only if it overlaps what it has, and otherwise steps back by half a page.
  It never starts the pending cases again, so new ones cannot block it. At the end it reads the newly committed cases.
- **Same mistake.** The pool follows the state, and the committed log follows the evidence loop. In between, a case was in neither: even a list of one page lacked it, and its export gave `NOT_FOUND`.
  Both calls now first copy the blocks that the loop has yet to get.
- **Also.** For each page, the earlier code searched all listed cases for the last committed one, which took quadratic time on a faulty node's list without any. The new code has no such search.
- **Rejected.** A cursor in the API. Nodes of 0.3.0 would ignore it, whereas their pending offenses are in order of arrival too.
- **Cost.** One more request if the uncommitted cases span pages, and one for each step back. A case that left the pool during the call can be listed as `pending`.
- **Tests.** `TestRemovalOfAPendingCaseSkipsNoOther`, `TestListHasEachCaseThatTheNodeHeldThroughoutOnce`, `TestOrderOfUncommittedForksIsIndependentOfTheirState`, `TestCaseIsListedAndExportedAtEveryStepOfItsCommit`.
