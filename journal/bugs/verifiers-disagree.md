# The two verifiers disagreed on a genesis file and on receipt sets

**Found by.** The differential test, and a model tester of the verifier page.

**How it showed.** Go accepted a genesis with missing, repeated or differently cased members, which TypeScript refused. TypeScript called a
genuine receipt set invalid, and skipped one in a directory.

**Cause.** Go read the genesis with the lenient JSON decoder. TypeScript has no decoder for sets.

**Fix.** `DecodeAnchor` compares the file with the canonical text of its values. The TypeScript command and the page recognize a set, say
that they cannot read it, and name the command that can.

**Cost.** The Go verifier refuses such an edited genesis. TypeScript still reads no set.

**Test.** `TestGenesisWithAMissingRepeatedOrDifferentlyCasedMemberIsRefused`, `web/test/cli.test.ts`, `web/test/verifier-page.test.ts`.
