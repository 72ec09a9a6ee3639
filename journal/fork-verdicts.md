# Verdicts for two proofs said more than the files prove

**Found by.** It was a documented limit. A model tester of accountability reproduced it.

**How it showed.** A forged commit and a real one two heights later gave `no_conflict`. Two receipts of one reference from one chain gave
`fork_unattributed`. A forged commit and the real one of the next height named nobody.

**Cause.** One verdict stood for both an excluded and an undecided fork, and one for both a fork and a double payment.

**Fix.** Both verifiers have the verdicts `undetermined` and `double_payment`. A broken parent link gets `further_proof`.

**Cost.** Scripts that test for the two old verdicts must know the new ones. The exit statuses are unchanged.

**Test.** The vectors under `undetermined/`, `double_payment/` and `payments/`, in both verifiers.

**Limits and other attempts.** Two commits of adjacent heights cannot name anybody: after amnesia an honest validator can have signed both.
For any one signer there is such a run: it precommits the first block, never sees that commit, and follows a faulty quorum's commit of a later round.
A commit proof that must hold its parent's certificate would attribute it, but proofs of the present format stay valid, and the forger
chooses the format. One further proof, or any node of the other branch, attributes it. `TestKnownIssueCommitsOfAdjacentHeightsNameNobody`
shows the limit.
