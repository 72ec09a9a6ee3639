# Closing a call after its first message lost the batch

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** The first message of `SubmitBatches` refused nothing, the client closed the call, and the batch never executed: 6 of 40 without a fault, 3 of 3 with the payer's validator paused.
- **Cause.** That message precedes lookups and attestations by other nodes. They ended with the call, and [only admitted batches were retained](unattested-batch-dropped.md).
- **Fix.** From the first message on, a closed call runs until each batch is admitted or refused. Its timeout, a shutdown and an exceeded share still end it.
  Delaying the message was rejected: the SDK would take the entry node for silent whenever an attester is slow.
- **Cost.** A closed call keeps its share of the node until its lookups and attestations end.
- **Test.** `TestClosingACallDoesNotEndTheAdmissionOfItsBatch`.
