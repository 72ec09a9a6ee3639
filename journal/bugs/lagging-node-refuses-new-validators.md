# A returning validator refused the validators that had joined, and a running quorum stalled

**Found by** a model tester of the signer record's recovery, from reading; then reproduced on real processes.

**Symptom.** One of four validators was down while two others were replaced. It returned after the last one that it knew had failed. Three of four
ran, and the chain stayed stalled: the returned node was at height 7 and the others at 143.

**Cause.** A node links only with keys of its own state and of the latest epoch that it has verified, and it learned later epochs only over links.
`peer.bootstrap_peers` was the manual way out, and a node dropped that list at its first commit, even of an old block from a stale peer.

**Fix.** A node whose key is refused connects again with a second ALPN protocol, and pushes the epoch proofs that the other lacks. The receiver reads them
only while it is stalled, at most four runs at once, and verifies them like a peer's. That connection carries nothing else. The set before
the latest is listed too, because it still decides between a cutoff and the end of its epoch. Bootstrap peers stay until the node has a block from after its start.
The same scenario then resumed 2 s after the restart.

**Cost.** A refused dial takes a second TLS handshake. A stalled node tells anyone its last epoch, and checks the certificate of a proof that anyone sends.
Both nodes need this release, and the returning node's listener must be reachable; a follower still needs bootstrap peers.

**Tests.** `TestReturningValidatorCompletesAQuorumOfValidatorsThatItDoesNotKnow`, `TestRefusedNodePushesEpochProofsAndGetsNoLinkForThem`,
`TestBlocksOfAStalePeerDoNotEndTheUseOfBootstrapPeers`.
