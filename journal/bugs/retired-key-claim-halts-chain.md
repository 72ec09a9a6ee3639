# One firm stopped the chain by registering another firm's retired consensus key

**Found by** a model tester of governance, on real processes.

**Symptom.** A validator had rotated its key and still held the old one in memory. After the old tenure expired, another firm registered that
public key with its public proof of possession. From the next epoch no block was committed, although 77% of the power was honest and running.

**Cause.** The signer took the first of its keys that was anywhere in the set. It signed for the other firm's index, and peers dropped those
votes, because the index was not that of the sender's node key. Both validators were then absent.

**Fix.** The signer finds its entry by the node key, and signs only with the consensus key of that entry. The claimant alone is absent.

**Cost.** None. A vote for an entry with another node key was never counted.

**Test.** `TestSignerIgnoresAnotherValidatorsEntryWithItsRetiredKey`.
