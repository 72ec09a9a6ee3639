# A long read of the feed made a client forget protocol 4

- **Found by** a model tester of reads.
- **Symptom.** After 4,200 old blocks, a row with a deadline was `unknown` with an encoding error, and plain rows were signed without a checked hash.
- **Cause.** The cache evicted by insertion order, also the highest block, from which the client took the protocol.
- **Fix.** The highest block is never evicted. Its height only rises, so the known protocol does too. A separate flag would have left the other readers of that block with none.
- **Test.** `TestOldBlocksDoNotEvictTheKnownProtocol`.
