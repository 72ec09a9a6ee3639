# Conflicting commits of adjacent heights name nobody

**Found by** a model tester of forks. **Open:** no fix is possible that names no honest validator.

**Symptom.** A quorum signs commit proofs of heights h and h + 1, both in round 0. The second names another parent, and omits the member `parent`. A node that has neither height reports `broken_parent_link`, and names nobody.

**Cause.** The two statements do not contradict each other. An honest validator precommits X at h in round 0, sees Y commit in round 1, and precommits Y's child at h + 1.

**Attempt: require `parent`** wherever a proof can have it. That made stored proofs invalid: with the rule, four pairs of the test vectors lost their verdicts. Release 0.5.0 omits the member whenever the node lacks the parent, and so do the
SDK's reports of a fork. No signed field tells a new proof from a stored one, so a forger would write the old form. A node that refused such a proof would also stop reporting a real fork.

**Why the rule would name nobody more.** The forger then attaches a commit of the other parent in round 1. That pair is amnesia, which names nobody by design.

**Nor would a new field of protocol 5.** If a precommit signed the round of its parent's commit, the forger would write round 1. Then take two runs with the same two proofs: in one, all signers forge;
in the other, faulty validators break their locks in round 1, and honest ones sign both. Every signer is honest in some run of the second kind, so no verifier may name it.

**An epoch's first height.** There even an honest node omits `parent`, because its commit is of the previous set. Adding it would name nobody whom a forger wants to hide: it writes the higher proof itself.
If the higher proof is an honest node's, that node has the lower height too. It names the signers when it is shown the other proof, and serves the further proof that the verdict asks for.
So the member would save one request at one height of each epoch, and the verifiers and SDKs of 0.5.0, which follow an upgraded chain, call such a file invalid (vector `parent-of-another-epoch`).

**What names the signers.** A node that has either height, or that reaches it later, because it keeps both commits; or two receipts.

**Test.** `TestCommitsOfAdjacentHeightsWithABrokenLinkNameTheirSigners`, an expected failure; `TestHonestSignerPrecommitsTheChildOfABlockThatItDidNotPrecommit`.
