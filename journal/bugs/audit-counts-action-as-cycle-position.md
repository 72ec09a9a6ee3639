# An audit counted the receipt of an action as a position of a cycle

- **Found by** the differential test of the two verifiers. No release has this.
- **Cause.** The Go verifier counted every settled outcome with a group size that was no transfer or reference, against the specification.
- **Fix.** Both verifiers count only the kinds `credit` and `debit`.
- **Test.** `web/test/differential.ts`, which had 21 disagreements.
