# After a fork, a faulty node makes a row pay on both branches

- **Found as** a limit of the [saved blocks](saved-epochs-hide-fork-from-client.md). A model reproduced it on real processes, with a proxy as the firm's faulty own node.
- **Symptom.** A row paid at height 44. In a rerun, the proxy served the saved block, called the reference unused, and gave the batch to another branch.
  The command reported `settled` at height 59, and no fork.
- **Cause.** The client does not check that a later block descends from its saved one. And a batch names a chain id and a height, which both branches share.
- **Failed attempt.** The client fetched every header from its saved block to each new one, and checked the parent hashes. That proves at least what a proof under `history_root` would.
  It found the fork of the unit test. On real processes the row paid again all the same: the proxy showed only the first branch until it had the signed batch.
  It then withheld the headers, so the result was `unknown`, still without a fork. The change was dropped, since it also costs one request for each height since the last run.
- **No rule in the client can prevent the payment.** The proxy also sent the request of a first run to the other branch, where that row paid again without any rerun.
- **Not built.** A batch that signs the hash of its checked block would end this for batches that are checked above the fork. It changes the format for every signer, node and auditor.
  A batch that is checked below the fork is valid on both branches in any format.
- **Test.** `TestNodeThatServesTheSavedBlockCannotHideAnotherBranch` is the expected failure of `faulty-node-hides-branch-change`.
