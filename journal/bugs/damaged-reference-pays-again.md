# A reference that a spreadsheet had damaged paid again through the SDK and the API

**Found by** a model tester of the clients, on real processes. The documents had named the limit.

**Symptom.** `15-Mar`, `08/01/2027`, `#NAME?` and a rounded 18-digit number each paid a second time. A payment file refused them.

**Cause.** The SDK and the node tested only for an exponent. The other tests were in the file reader.

**Fix.** `lookalike.CheckDamage` is the one definition. A file keeps the identity of its rows, and passes `Transfer.IsReferenceOriginal`.

**Rejected.** Refusing a rounded number only if a used reference has the same first 15 digits: that needs another index key, and makes a row's fate depend on the ledger's state.

**Cost.** Genuine references of these forms are refused until they are marked, among them a tenth of all 16-digit numbers.

**Tests.** `TestDamagedReferenceIsRefusedUnlessItIsDeclaredOriginalOrUsed`, `TestCheckDamage`.
