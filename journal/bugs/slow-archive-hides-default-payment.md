# While the archive was slow, an unrelated lookalike hid a payment to an earlier default account

- **Found by** a model tester of the fixes of payment files, on real processes. Release 0.5.0 paid twice too.
- **Symptom.** `0042` had paid another firm, and `000042` the payee's earlier default. With reads of 1.5 s, `42` to `default` settled again.
- **Cause.** After its timeout of 1 s, a node names its first candidate as unconfirmed, and the client lets the receipt decide. For payee terms every lookalike is a candidate, so a receipt with another payee decided nothing, and was read as "unused".
- **First fix.** The node failed such a lookup, unless the candidate's spelling tag was equal. That [stopped whole files](unread-lookalike-stops-default-file.md), and missed one lookalike in 4,096.
  With `000000004  2.0000000000000000000`, which has the tag of `42`, the row paid again in 2 of 5 runs; in the others a cache answered. A node of 0.5.0 names such a candidate too.
- **Fix.** The node marks each answer as unconfirmed, and the SDK now reads that mark. For payee terms, only a receipt with the identical reference then decides. It asks again about the other rows, and reports as `unknown` those that stay unconfirmed.
  One node's receipt of a lookalike proves no answer to payee terms either. A file uses no answer without a receipt to exempt such a row.
- **Not taken.** Refusing every unconfirmed answer: a scattered rerun of identical rows to `default` would never finish.
- **Test.** `TestUnconfirmedLookalikeDecidesNoPayeeTerms`.
