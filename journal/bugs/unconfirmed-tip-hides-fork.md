# A node whose tip had no confirm certificate raised no alarm for a fork

**Found by.** A model tester of accountability.

**How it showed.** The node refused the other branch's next block again and again, with no alarm, and its status said that it catches up.

**Cause.** Only the commit statement of the refused block reached the evidence service. It conflicts with nothing but a confirm of the tip.

**Fix.** The refused header is compared with the node's chain, which proves a broken parent link, and the [search for a
fork](fork-with-set-change-raises-no-alarm.md) fetches the peer's commit of the tip, which names the signers. The replica also raises the
alarm for a foreign context.

**Cost.** That of the search.

**Test.** `TestNodeOnAnotherBranchRaisesTheAlarmThroughTheSyncChannel`, `TestRefusedBlockIsABrokenParentLinkIfItsSourceWithholdsTheParent`.
