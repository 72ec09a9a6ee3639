# `receipt export` denied a paid reference

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** The spelling of the payment file or of `--out` gave "no such receipt".
- **Cause.** Only `transfer get` tried those spellings.
- **Fix.** Both use one list.
- **Test.** `TestReceiptSetVerifiesAndExportsEachRow`.
