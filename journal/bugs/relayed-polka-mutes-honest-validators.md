# An invalid polka that honest relays passed on got them ignored

**Found by** a model tester of consensus.

**Symptom.** With 257 validators, one faulty proposer halted the chain for 30 s with one proposal, and for 452 s with four. A restarted validator ignored its honest peers.

**Cause.** A proposal's signature does not cover its polka. A node that knew the polka's statement skipped the check of the attached aggregate, stored the message and relayed it.
A receiver without that polka verified it, and distrusted the relay.

**Fix.** The round's proposal is rebuilt from verified parts: the signed ones, and the polka that the node itself has verified. The flags of the received copy are dropped too.

The other messages that a node passes on were read for the same mistake, and have none:

| Message | What no signature covers | Why it is safe |
|---|---|---|
| Manifest | Slice hashes, participation data, report | The decoder checks them against the signed payload |
| Certificate, lock, admission | The bitmap; the unsigned fields of a timeout | Only a verified copy is stored; the encoding of a timeout has no such fields |
| Sum, complaint | Each member's signature | The aggregate that leaves is verified, and the bitmap is rebuilt |
| Proposal verified in a batch with its participation data | | The batch has random coefficients, so two errors cannot cancel |
| Evidence and forwarded votes | The set's hash; the contexts | Verified under that set, and against the context hashes, before they are stored |

**Cost.** One allocation for each proposal. On real processes the same attack now delays the commit by 1.0 s (one run).

**Test.** `TestRelayedProposalCarriesOnlyAVerifiedPolka`.
