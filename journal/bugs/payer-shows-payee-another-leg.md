# A payer's node showed the payee another leg

- **Found by** a model tester of reads.
- **Symptom.** 7 of 12 lookups of the payer's reference gave `settled` 900,000.00 instead of the payee's 1.00, on the word of the payer's node.
- **Cause.** The first leg of a settled group counted as the only possible answer, which needs no quorum. That holds only for the owner of the reference.
- **Fix.** Any other client needs its quorum for an outcome of a group.
- **Cost.** Such a lookup asks more nodes while the own one is down.
- **Test.** `TestPayerCannotShowThePayeeAnotherLeg`.
