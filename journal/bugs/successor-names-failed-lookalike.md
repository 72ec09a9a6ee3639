# A successor's refusal named a failed use and hid a settled one

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** On a chain of 0.3.0, `exp-1` expired and its lookalike `EXP-1` settled. The successor refused `Exp-1` with the status `expired`, which invites a new reference and a second payment.
- **Cause.** A reference file kept the first use of each key, and a lookup took the first key that it found.
- **Fix.** Reference and lookalike files keep the first use that settled, and a lookup prefers a settled use among all keys of both files. The refusal of the failed spelling itself names both uses.
- **Cost.** Up to three more binary searches for a refused row.
- **Test.** `TestRefusalNamesTheLookalikeThatSettled`.

## A failed rerun hid an omitted use that settled

- **Found by** a model tester of the successor tools, on real processes.
- **Symptom.** An export of 0.3.0 omitted a settled row, and its rerun on the second chain got `insufficient_funds`. The third chain reported only that status.
- **Cause.** `founding lookalikes` skipped every reference that the file has, and `Find` searched the lookalike file only after a miss. A withdrawn group also replaced a settled use of its reference.
- **Fix.** The command also collects the references whose exported use did not settle. `Find` and the file builder prefer a settled use to any other.
- **Cost.** One more binary search for a reference that did not settle.
- **Tests.** `TestOmittedSettledUseReplacesAnExportedFailedUse`, `TestWithdrawnGroupDoesNotHideASettledUseOfItsReference`.
