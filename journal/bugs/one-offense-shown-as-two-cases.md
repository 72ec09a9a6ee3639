# `evidence submit` showed one offense as several cases

- **Found by** a model tester, as a lead; then reproduced on seven real validators.
- **Symptom.** Without an own node, two conflicting precommits gave up to three cases with the state `verified`, although the offense was pending or committed once.
- **Cause.** A node can prove the offense with the submitted vote or with an aggregate that it holds. The SDK merged the answers by case id, which is a hash of the statements.
  So it listed each proof, and found no quorum for the state of any.
- **Fix.** The SDK merges the cases that have the same class, height, culprits and powers, all from the verified file. A quorum confirms their state together, and the
  committed height only for one id. A fork's proof is never merged with a lesser one, so a faulty firm cannot displace it.
- **Not chosen.** Dropping a case whose culprits are a subset of another's: each can be committed, and a faulty firm could hide a confirmed state that way.
- **Cost.** `--out` writes one file for such cases. The one that is shown need not be the one that a block will hold.
- **Test.** `TestSubmissionHasOneCaseForAnOffenseThatNodesProveDifferently`.
