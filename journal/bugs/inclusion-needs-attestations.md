# The inclusion promise covers only attested batches

**Problem.** In protocol 3, a block is invalid if a batch lacks [attestations](../../docs/architecture.md#attestations) that count at its height, which ends [a double payment](unchecked-client-double-payment.md).
Voters cannot also refuse a block for omitting such a batch: no block would be acceptable, and honest proposers would be demoted.

**Decision.** For [the promise](../../docs/protocol.md#transfer-inclusion), a batch is admitted once it has attestations that count in the block. That is narrower than in 0.3.0.

| Other option, judged by reasoning | Result |
|---|---|
| Exempt an overdue batch from attestations | Validity cannot depend on a voter's clock, so a faulty proposer could claim the exemption for a repeat |
| Count attestations of earlier validators | Retired keys, which are outside the fault budget, could attest a repeat |

**Cost.** The bound starts after the attestation. That takes an index lookup at a firm's own validator, and at least a round trip to the attesters from any other entry node.
A batch without reachable attesters is not admitted. If a change of the validators or the protocol voids its attestations, the bound starts again once the entry node has [obtained new ones](unattested-batch-dropped.md).
The simulator's check of inclusion excuses batches with void attestations.
