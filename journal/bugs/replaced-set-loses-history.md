# A proposal that replaced every validator stopped all payments

**Found by** a model tester of the core, on real processes and without a fault.

**Symptom.** One proposal added four validators and removed the four old ones. All eight kept running. Blocks went on, but every payment and every proposal was `unknown`.

**Cause.** The new nodes had installed a snapshot and were backfilling. An epoch after the handover they refused the old nodes, which held the only copies
of the history. So no index became complete, and no reference check succeeded.

**Fix.** Once its backfill has stalled for 30 s, and until it lacks no height, a node accepts links from the validators of every earlier epoch. Such a link carries only
its requests for blocks and their answers, which it verifies as usual, so the former validator receives no transfer. A peer that is removed during its handshake is now refused; it had got a follower's link.

**Not chosen.** A full link would give a removed firm every transfer. A rule against the removal is impossible, because the ledger does not know which nodes hold which heights.

**Cost.** Payments still wait until the backfill ends, including those 30 s. Former validators get about a tenth of a node's requests.
A retired key can hold a link to such a node, and learns which heights it lacks. A former validator that is switched off supplies nothing.

At first, this [had no effect on a stalled chain](stalled-chain-refuses-former-validators.md).

**Tests.** `TestFormerValidatorSuppliesItsOnlyCopyOfABlockAndReceivesNone`, `TestRestrictedLinkCarriesOnlyAllowedMessagesUntilTheRestrictionEnds`,
`TestPeerThatIsRemovedDuringItsHandshakeGetsNoFollowerLink`.
