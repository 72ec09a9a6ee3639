# Batches that the builder dropped hid later ones

- **Found by** a model, in [the work that did not ship](../refused-work.md).
- **Symptom.** An honest proposer omitted a transfer that followed 1 MiB of expiring actions, and voters refuse such a block.
- **Cause.** The mempool charged each batch to the cut before the builder dropped it, and the builder took the short result for an empty mempool. A firm beyond its row or signature limit did the same.
- **Fix.** The cut goes on after a call from which batches were dropped.
- **Cost.** A proposer passes over the whole backlog of a firm that is at its limit, once a round.
- **Test.** `TestBatchesThatTheBuilderDropsHideNoLaterOne`.
