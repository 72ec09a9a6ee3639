# An own node that forwards only some batches holds the others until their timeout

**Found by** a model's review of [the SDK's flow control](../sdk-flow-control.md#busy-or-withholding).

**Cause.** Any recent receipt from an own node excused all of its other batches as a queue.

**Fix.** A batch also goes to a second node once the firm has receipts of batches that were sent a receipt timeout later, or twice the usual delay for an overloaded firm. The node keeps the firm's new batches, since
a co-signed group can be overtaken while it waits for another firm's attestation.

**Test.** `TestBatchThatAnOwnNodeOmitsAmongOthersGoesToASecondNode`: the batch waited for the whole minute, and now for under 4 s.
