# A convicted validator made `evidence list` fail

**Found by.** A model tester of accountability.

**How it showed.** After a removed validator had used its quota and sent each node other proofs of further offenses, an auditor's list
failed with `no quorum`.

**Cause.** The SDK required whole lists to be equal, pending cases included. The pools kept those offenses, although the quota of a key
outside the set never refills.

**Fix.** Such an offense is `throttled`. The SDK requires agreement only on committed cases. It exports and verifies each other case that no
quorum holds, lists it as `verified`, and drops one that has no valid file.

**Cost.** One export for each such case, for at most 5 s a node.

**Test.** `TestOffenseBeyondTheQuotaOfARemovedValidatorIsThrottled`, `TestListNeedsAgreementOnlyOnCommittedCasesAndVerifiesTheOthers`.
