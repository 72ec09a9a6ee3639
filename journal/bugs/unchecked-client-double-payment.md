# One faulty entry node made a client that did not check pay twice

**Found by** a model tester of the clients, on real processes. The documents had excluded the case.

**Symptom.** A paid row paid again after the window: with `Transfer.IsNew`, with `SubmitBatch` alone, and with `pay.mjs` and another firm's URL.

**Cause.** The checked height in a batch is the signer's statement that its references are unused up to there. These clients signed it without knowing, and
only the entry node checked it. A faulty one can relay the batch, or propose it itself.

**Fix.** The SDK ignores `IsNew`, which costs those callers one round trip. `pay.mjs` refuses another firm's validator in its list. For any other program, a block of protocol 3
is valid only if each batch has [attestations](../../docs/architecture.md#attestations) of its checked height.

| Option, judged by reasoning | Result |
|---|---|
| Each voter asks its own index | With five validators a firm, a fifth of the power indexes a given firm, which cannot prevent a polka. If all did, each would look up every row, and a lagging index would cost an honest proposer its round |
| Voters refuse a proved repeat | The proof must reach a third of the power before they prevote, and the faulty proposer chooses that time |
| Unsigned answers of the firm's own nodes to the voters | A faulty firm could tell the proposer "unused" and the voters "used" |
| Only for batches whose signer has not checked | Nothing shows that but a flag, which such a program would set as well |
| Attested only by an own validator | A firm could not pay while its nodes are down, and a firm without a node never could |
| Attached by the client | Every program would break, and nothing could be signed offline |
| Attested also by an own follower | Its key has only the `follow` role, or is an auditor's. Such a key could then make a firm's payment execute twice |
| One BLS sum of the witnesses | A pairing for each batch costs more than 14 Ed25519 checks, and would use the consensus key |
| **Node-key signatures of one own validator or of witnesses, appended by the entry node** | Chosen. The signed bytes, the batch id and receipts do not change |

**A failed first version** did not count firms with a convicted validator, as the SDK does not. In `scenario equivocation` too few witnesses then remained, and rows ended as `unknown`.
Within the fault budget such firms cannot meet the rule alone, so they count, as their votes do.

**One batch now has several encodings.** A mempool keeps the first copy, unless a change of the validators has voided its attestations. The simulator attests with
an own validator or random witnesses, and its faulty proposers include batches with none or a forged one. It lacks the API, which attests a batch again, so its check of inclusion
excuses a batch whose attestations have become void.

**Cost.** With 200 validators at 15,000 transfers a second, [the medians](../figures-0.4.0.md#cost-of-the-fixes-in-040) rose from 0.078 to 0.099 cores a validator and from a p99 of 1.30 to 1.53 s.
With one firm down they are 0.121 cores and 1.95 s. Distant sites were not measured, nor one signature a transfer, where the signature checks double.

A firm pays only while an own validator or the witnesses have its complete index and reference file; an own follower no longer suffices. An entry node of another firm
needs a round trip, and 250 ms more if the firm's nodes are silent. A faulty node can replace an own attestation by those of witnesses, which use more of that firm's share of a block.

**Tests.** `TestBatchWithAnUncheckedHeightDoesNotPayAgain`, `TestUncheckedReferencePaysOnceThroughNodesWithoutTheIndex`, `TestEachFirmOfABatchNeedsItsOwnValidatorOrWitnesses`,
`TestFaultyFirmsNeitherForgeNorBlockAttestations`, `TestRowThatIsDeclaredNewIsCheckedToo`, `examples/nodejs/run.sh`. On seven processes, of which one was built without its checks, a plain JSON
program paid twice before the change and once after it.
