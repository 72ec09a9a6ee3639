# The verifiers disagreed on a bad name in a skipped epoch proof

**Found by** a model tester of the decoders, by reading.

**Cause.** TypeScript checks the names of an inserted validator while it decodes. Go checked them when it applied the changes, which it does not do below a checkpoint. So an altered file could be `valid` in Go alone. Its outcome was still the signed one.

**Fix.** Go checks them while it decodes. No honest file has such a name.

**Test.** `TestDecodingChecksTheNamesOfAnInsertedValidator`.
