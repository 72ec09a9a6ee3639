# A client with several keys got no dated statement from one node

- **Found by** a model tester of the [statements of a stopped chain](stopped-chain-has-no-dated-statement.md), on real processes.
- **Symptom.** While only the account's own node ran, `account statement --end` said that no known block closes a period that was closed.
- **Cause.** The SDK asked a quorum for the latest commit. A client with several keys has no own firm for that read.
- **Fix.** One verified commit that closes the period suffices, from any node that is asked. Such a client also needs the account's owner, which has no proof
  if the last block has no confirm certificate; a quorum of unproven answers then names it. Without a quorum, one firm's node must not claim the account of
  the client's other firm, so the client asks for a proof of an earlier height. An account never changes its owner.
- **Cost.** One more request to a node that has no proof, and without a quorum a replay from its last snapshot. An account that was opened in the unconfirmed block
  has no proof at any height; nobody has a receipt of its opening either.
- **Test.** `TestClientWithSeveralKeysGetsAClosedPeriodFromTheOwnNodeAlone`, `TestClientWithSeveralKeysGetsAClosedPeriodFromAQuorumWithoutProofs`,
  `TestClientWithSeveralKeysGetsAClosedPeriodFromTheOwnNodeWithoutProofs`.
