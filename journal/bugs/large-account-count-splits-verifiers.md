# The verifiers disagreed on an account count of 2^32

**Found by** a model tester of codecs.

**Symptom.** A forged balance proof was `valid` in TypeScript and `invalid` in Go, so a node refused it as evidence.

**Cause.** `index` and `account_count` had 64 bits in one schema and 32 in the other, and the format gave no width.

**Fix.** Both have 32 bits, and the format says so. No chain has had that many accounts, so no stored proof changes its verdict.

**Cost.** None.

**Test.** `an account proof's index and count have 32 bits` in `web/test`.
