# On a stalled chain, a node got no block from former validators

- **Found by** a model's reading of [the fix that admits them](replaced-set-loses-history.md); then reproduced on real processes.
- **Symptom.** A node lacked a block that only a running former validator had, and never accepted its link.
- **Cause.** The node updated its peers only when it entered a height or learned of a new set.
- **Fix.** It also does so each second, on the consensus loop. That also ends the admission without a commit.
- **Cost.** One task a second, which returns early if nothing has changed.
- **Test.** `TestFormerValidatorSuppliesItsOnlyCopyOfABlockWhileTheChainIsStalled`.
