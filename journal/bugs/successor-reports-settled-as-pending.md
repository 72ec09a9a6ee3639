# A successor's gateway reported ended payments as pending

- **Found by** a model tester of the clients and connectors.
- **Symptom.** A payment that had settled or was cancelled on the predecessor got `PDNG`, `PDCR`, 202 or 503 for ever, and its resend `AM05`.
- **Cause.** The status in the reference file reached the gateway only as the text of an error.
- **Fix.** It is a typed error if the reference is identical, and for a resend the terms too. The gateway reports that status, without a receipt. The file has only a hash of the terms, so a pacs.028 that states an amount for a settled UETR still gets `PDNG`, with the advice to resend the payment; `EndToEndId` is not compared there.
- **Test.** `TestSuccessorReportsOnlyWhatItKnowsOfItsPredecessor`.
