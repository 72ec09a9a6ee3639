# A draft was signed although a posted row had no quorum

- **Found by** a model tester, as a lead; a unit test confirmed it.
- **Symptom.** `SignDraft` signed the post of a group while the indexes disagreed on whether one of its rows had a lookalike.
- **Cause.** A lookup succeeds if it decides any reference. A post asks about several, and `SignDraft` took an undecided one for unused.
- **Fix.** It fails with `ErrNoQuorum`.
- **Test.** `TestDraftIsNotSignedWithoutAQuorumForAPostedRow`.
