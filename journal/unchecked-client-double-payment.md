# One faulty entry node made a client that did not check pay twice

**Found by** a model tester of the clients, on real processes. The documents had excluded the case. **Partly open.**

**Symptom.** A paid row paid again after the window: with `Transfer.IsNew`, with `SubmitBatch` alone, and with `pay.mjs` and another firm's URL.

**Cause.** The checked height in a batch is the signer's statement that its references are unused up to there. These clients signed it without knowing.

**Fix.** The SDK ignores `IsNew`, which costs those callers one round trip. `pay.mjs` refuses another firm's validator in its list; that finds a mistake,
not a node that lies about its name. The guide says never to sign an unchecked height.

**Open: a program that signs an unchecked height.** No change of the entry node helps, since that node is the faulty party, and a faulty proposer can include the batch
itself. Validators would have to verify "unused" from the block alone, by an attestation in the batch:

| Attested by | Why not |
|---|---|
| An own node | A firm could not pay while its nodes are down, and a firm without a node never could |
| Other firms with over a third of the power | Safe and live, but each batch needs signatures from about 14 of 40 firms before it is proposed, and every validator one pairing for it. That is about 1 ms against 0.05 ms for the batch's own signature, by estimate |
| Either | The same, with the cheap path in the normal case. This is the design to take |
| Each validator's own index, before it prevotes | Validity would depend on a disk that may lag or be rebuilt, and an index fault would halt the chain |

So an attestation is possible without stopping firms whose nodes are down. It changes the batch format and what a valid block is, so it needs a new protocol version.

**Tests.** `TestRowThatIsDeclaredNewIsCheckedToo`, `examples/nodejs/run.sh`; `TestBatchWithAnUncheckedHeightDoesNotPayAgain` is expected to fail.
