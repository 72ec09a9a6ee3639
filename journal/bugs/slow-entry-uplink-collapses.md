# An overload of the entry nodes' uplinks loses most rounds

**Found by** `benchmarks/overload.sh links/all2`.

**Symptom.** 16 validators on four uplinks of 10 Mbit/s, offered twice their capacity, committed 63% of it. They lost 18 rounds in 40 s, and a quiet firm waited 7.4 s.

**Cause.** Only a root noticed a slow uplink. An entry node gave the root on its own machine each bundle at once, while the copies for the other sites waited for seconds in its sockets.
A proposer at that site named those bundles, and the other sites pulled them through the same uplink.

**Fix.** [An entry node paces as a root does, the wait in the kernel counts as queue time, and a proposer gives the trees a longer lead](../credit-and-pacing.md#the-entry-nodes-uplink).

**Cost.** For 16 heights after slow links have delayed a block, a busy firm's bundles wait 1 s before a proposer names them, instead of 0.5 s.

**Test.** `TestOverloadOfTheEntryNodesLinksCostsOnlyTheExcess`, `TestQueueTimeCountsTheWaitForTheLinkAndNotForTheWriter` and `TestLeadOnSlowLinksFollowsTheSizeOfAShareAndTheWaitForData`.
