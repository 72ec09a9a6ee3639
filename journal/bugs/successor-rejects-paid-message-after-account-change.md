# A successor rejected a paid message after an account change

- **Found by** a model tester of these fixes.
- **Symptom.** The resend got `AM05` and "this row has not executed".
- **Cause.** The reference file has a hash of the accounts and the amount, and a message gets its accounts from the present defaults.
- **Fix.** If the UETR has settled with other terms, the answer is `PDNG` and refers to the earlier chain, and the text for a file names that exception. Trying every pair of accounts of the two firms was rejected, because either can have thousands.
- **Cost.** A real conflict with an old UETR is pending too.
- **Test.** `TestSuccessorReportsOnlyWhatItKnowsOfItsPredecessor`.
