# After a fork, a faulty node makes a row pay on both branches

- **Found as** a limit of the [saved blocks](saved-epochs-hide-fork-from-client.md). A model reproduced it on real processes, with a proxy as the firm's faulty own node.
- **Symptom.** A row paid at height 44. In a rerun, the proxy served the saved block, called the reference unused, and gave the batch to another branch.
  The command reported `settled` at height 59, and no fork.
- **Cause.** The client does not check that a later block descends from its saved one. And a batch names a chain id and a height, which both branches share.
- **Failed attempt.** The client fetched every header from its saved block to each new one, and checked the parent hashes. That proves at least what a proof under `history_root` would.
  It found the fork of the unit test. On real processes the row paid again all the same: the proxy showed only the first branch until it had the signed batch.
  It then withheld the headers, so the result was `unknown`, still without a fork. The change was dropped, since it also costs one request for each height since the last run.
- **No rule in the client can prevent the payment.** The proxy also sent the request of a first run to the other branch, where that row paid again without any rerun.
- **Fix.** A version 2 batch signs the hash of its checked block. The client signs only a block of its *lineage*: blocks that parent hashes or history proofs link to each
  other and to every saved block. The checked block is never below a saved one, since a block below the fork is an ancestor of both branches.
  A batch that was checked below the fork is valid on both in any format.
- **Tests.** `client/lineage_test.go`.

## Where the proof is fetched

These options were compared by reasoning; only the last was built.

| Option | Cost |
|---|---|
| For every block above the highest | A round trip before a receipt whenever heights have a gap: always, for sparse traffic on short blocks. Reads fail at a node that still fetches its hashes |
| Before every signing | The same round trip, before the batch |
| **Sign the latest linked block, and link in the background** | None while blocks are adjacent. A round trip at the start of a run, and after an idle quarter of the reference window |

## Three more ways to lose the saved block

Reading the code for this change showed that a proof before signing is not enough.

- A run that only reads replaced the saved block on the node's word. Now only a proof deletes a file.
- Eight runs on the other branch evicted it, because the lowest files went first. Now the lowest seven and the highest stay.
- A directory that could not be written or read was ignored. Now the client refuses to pay. A warning would be lost in a scheduled job.

If a history proof shows another block at the saved height and the node withholds that block's commit, the fork is proven but names nobody. The client stops all the same.
