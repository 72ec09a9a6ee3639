# A paid group was `refused` when one receipt request timed out

**Found by** a model tester of the clients, on real processes.

**Symptom.** Both rows of a settled group, resent in another order, were `refused`, and nothing said that the second had paid.

**Cause.** Without one receipt the group did not count as paid in full, and the resulting conflict overrode the timeout.

**Fix.** While any receipt is missing, every row is `unknown`. In a group that is refused, each used row names its own use.

**Tests.** `TestPaidGroupIsUnknownWhileOneReceiptIsMissing`, `TestEachPaidRowOfARefusedGroupNamesItsOwnUse`.
