# A successor's refusal named a failed use and hid a settled one

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** On a chain of 0.3.0, `exp-1` expired and its lookalike `EXP-1` settled. The successor refused `Exp-1` with the status `expired`, which invites a new reference and a second payment.
- **Cause.** A reference file kept the first use of each key, and a lookup took the first key that it found.
- **Fix.** Reference and lookalike files keep the first use that settled, and a lookup prefers a settled use among all keys of both files. The refusal of the failed spelling itself names both uses.
- **Cost.** Up to three more binary searches for a refused row.
- **Test.** `TestRefusalNamesTheLookalikeThatSettled`.
