# Verdicts for two proofs said more than the files prove

**Found by.** It was a documented limit. A model tester of accountability reproduced it.

**How it showed.** A forged commit and a real one two heights later gave `no_conflict`. Two receipts of one reference from one chain gave
`fork_unattributed`. A forged commit and the real one of the next height named nobody.

**Cause.** One verdict stood for both an excluded and an undecided fork, and one for both a fork and a double payment.

**Fix.** Both verifiers have the verdicts `undetermined` and `double_payment`. A broken parent link gets `further_proof`.

**Cost.** Scripts that test for the two old verdicts must know the new ones. The exit statuses are unchanged.

**Test.** The vectors under `undetermined/`, `double_payment/` and `payments/`, in both verifiers.

**Limits and other attempts.** Two commits of adjacent heights cannot name anybody: after amnesia an honest validator can have signed both.
For any one signer with less than a third of the power there is such a run: it precommits the first block, never sees that commit, and follows a faulty quorum's commit of a later round.
The higher header does not hold the round of its parent. So an equivocation and an amnesia can give the same two files, and amnesia must name nobody.

| Option, judged by reasoning | Result |
|---|---|
| Name the signers of both commits | It names the honest validator of the run above |
| Add the higher block's participation aggregate | That is a confirm, and an honest validator can confirm another block than it precommitted |
| Put the parent's round into the context | One block can have commits of several rounds, so honest nodes would disagree on the context |
| Allow the parent's commit in a commit proof | **Built for protocol 4.** It was first rejected because a forger omits it, but an independent review noted that the higher proof is as often the honest one. `GetCommit` adds it, except at the first height of an epoch, where a checkpoint may lack the parent's set |
| Require it | The forger's bare commit becomes `invalid`, which hides the fork and still names nobody |

One further proof, or any node of the other branch, attributes it. `TestCommitsOfAdjacentHeightsProveAForkAndOneFurtherProofNamesAThird` shows the limit.
