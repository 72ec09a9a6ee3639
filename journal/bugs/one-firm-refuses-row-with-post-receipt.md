# One trusted firm got an unpaid row refused with the receipt of a post

- **Found by** the model that fixed the lookalikes of posted groups, and by a model tester of that fix.
- **Symptom.** A faulty index named the post of `TRADE-1` for `trade-1` with other accounts, and the row was `refused` as already settled.
- **Cause.** A post's receipt does not show its rows, so it answers any terms. The SDK let every such receipt override the quorum.
- **Fix.** Only a receipt that shows the identical reference or the same terms overrides it.
- **Cost.** None.
- **Test.** `TestFaultyIndexCannotRefuseARowWithTheReceiptOfAPendingPost`.
