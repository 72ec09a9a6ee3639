# An expired payment settled

- **Found by** a model tester of the gateway.
- **Symptom.** A pacs.009.001.12 whose `GrpHdr/XpryDtTm` had passed an hour ago got `ACCC`, and a waiting one settled 6 s after its expiry.
- **Cause.** The reader accepted every version of a message, and skipped each element that it did not know.
- **Fix.** `XpryDtTm`, in the header or in `AddtlDtTm`, is one more deadline. Every child of an element that instructs the settlement must be on a list of those that are honoured or only inform; see [gateway-answers](../gateway-answers.md#unknown-elements). That also covers `SttlmAcct` and a conditional `ILPV4`, which were ignored too.
- **Cost.** A message with a misspelt or proprietary element there is refused. The 9 public samples that were accepted still are.
- **Test.** `TestPaymentWaitsUntilItsEarliestTimeOrElseTheDefault`, `TestUnknownElementOfTheSettlementIsRefused`.
