# Honest nodes list different expired cases

- **Found by** a model tester of the core, in one run.
- **Symptom.** After about 5,400 cases had expired, six nodes listed from 1,010 to 1,218. Without an own node, `evidence list` failed with "no quorum".
- **Cause.** `removeExpired` runs at another height on each node, and the client required equal lists.
- **Fix.** The client accepts the lists of a quorum of firms once it has each of their committed cases. One of those firms is honest, so no firm can hide a case.
  A case counts if a quorum holds it. If two passes end without such lists, the client exports and verifies the other cases, and keeps them for its next pass.
- **Same mistake.** A removal between two pages shifted the offsets, and the list silently skipped cases, also with an own node. With every page,
  the client now checks the offset of its last committed case, and starts again if that has moved. A first version checked only when the total fell;
  a model tester of the client fixes noted that additions hide this. Pages of committed cases overlap by one, so only a page after a pending case costs a further request.
- **Later fix.** [Pending cases](evidence-list-skips-pending-case.md) could still be skipped.
- **Rejected.** A removal at the same heights on all nodes. What a node keeps also depends on when it backfilled its blocks, and nodes of 0.3.0 would still differ.
- **Cost.** If exactly a quorum answers, the client exports each case on which the lists differ, and shows it as `verified`.
- **Tests.** `TestEvidenceListNeedsNoEqualRemovalOfExpiredCases`, `TestEvidenceListFailsIfADisputedCaseCannotBeVerified`, `TestRemovalBetweenTwoPagesSkipsNoCase`
  and `TestRemovalThatAdditionsOffsetSkipsNoCase`,
  on fake nodes. The tester's run with 5,400 cases was not repeated.
