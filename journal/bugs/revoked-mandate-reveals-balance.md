# A house read a member's balance after the mandate was revoked

- **Found by** a model tester of the settlement functions.
- **Symptom.** `cycle list` kept showing the exact shortfall of the member's account, for a cycle with a deadline in ten years.
- **Cause.** The API gave the house every shortfall. The ledger checks a mandate again only once the cycle is funded.
- **Fix.** A report marks a shortfall by the ledger's own check of the mandate, and the house reads only those. That covers an expired mandate, a lower cap, a suspended house and, in protocol 5, a later grant.
- **Test.** `TestHouseReadsAShortfallOnlyWhileAMandateCoversIt`.
