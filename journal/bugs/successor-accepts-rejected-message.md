# A successor's gateway accepted a rejected message

- **Found by** a model tester of the gateway.
- **Symptom.** A second message under a settled UETR had got `AM05`. On the successor, a pacs.028 for it got `ACCC`, and a camt.056 with its amount and payee `settled`.
- **Cause.** Only an outcome was compared with a request, and a predecessor's use has none.
- **Fix.** The request's amount and payee, with each account of an agent as the debit, are looked up in the reference file. Without a match it gets no status.
- **Cost.** A request without both, or after a change of those accounts, gets `PDNG`. One with both now gets `ACCC`.
- **Test.** `TestSuccessorReportsOnlyWhatItKnowsOfItsPredecessor`.
