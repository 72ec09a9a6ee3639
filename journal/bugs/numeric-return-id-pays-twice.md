# A return paid again when a spreadsheet had changed its numeric `RtrId`

- **Found by** a model tester of the gateway and of payment files.
- **Symptom.** As a file, `123` paid after `000123`, and so did `123.0`, `'123`, a rounded number, and an id above 27 bytes in another letter case.
- **Cause.** The search for originals leaves lookalikes to the ledger. But the reference is `UETR/RtrId`, which is no number, or has a hash of the id. It cannot change, because paid returns have it.
- **Fix.** A file looks up those spellings of the id and of each of its originals. An unused id with an exponent or the precision of a spreadsheet is refused, unless it starts with an apostrophe.
- **Cost.** About 40 lookups for each number in an id. Not timed. The budget for rounded numbers counts the ids; at first it counted the references, so each id got all of it.
- **Limit.** A hashed id is found in lower, upper or title case for each of three words, and not as any other lookalike. The gateway looks up no changed ids, since programs send them.
- **Test.** `TestChangedReturnIDOfAMessageFileIsRefused`.
