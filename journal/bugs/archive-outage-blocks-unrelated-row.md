# An archive outage stopped a payment that was unrelated to its original

- **Found by** a model tester of the fixes of the gateway and of payment files.
- **Symptom.** `INV-1001` was not sent, because the pruned `1001`, with another payee and amount, had no receipt. No release has this.
- **Cause.** The index answers the same spelling whatever its terms, so only the receipt showed them.
- **Fix.** A used original is looked up again with a space appended. The index answers that spelling only with equal terms, so only a related use needs its receipt. Posts do the same. A trade id, an `RtrId`, [a row to `default`](noted-default-row-pays-again.md) and an original of 64 bytes still need it.
- **Cost.** Up to two more round trips if an original is used.
- **Test.** `TestArchiveOutageStopsOnlyAPaymentWithTheTermsOfItsOriginal`.
