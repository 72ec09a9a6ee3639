# A long overload of slow links ends in a collapse

**Found by** a run of `benchmarks/overload.sh links/all5`, and traced by a model fixer.

**Symptom.** 16 validators share four uplinks of 10 Mbit/s, and are offered 50,000 transfers a second for 15 s. They start at 15,000 to 20,000 a second. After 20 to 40 s the goodput falls to 5,000 or less, with every uplink full.
Six of seven runs decayed. With the default timeout, 239,086 of 831,313 rows timed out, and a quiet firm's p99 was 91 s.

**How we knew.** A script sampled each validator's bytes by channel and each uplink every second, and a temporary SDK counted its stalls by cause. The goodput fell exactly when attestation requests appeared, which then took more bytes than all bundles from entry nodes.

**Cause.** Five steps, of which the last three feed the second.

1. A bundle had up to 60 kB, and each of a machine's 48 links held one. So the entry node's own site had it before the others, by up to an estimated 2 s, and they pulled it from the proposer. Heights stretched, and a firm could see no receipt for three blocks.
2. The SDK took that for an omission, and sent all of the firm's batches to other firms' nodes for 30 s. An omission there also made it avoid that node for its own firm.
3. Those nodes need attestations. Requests have the lowest priority, but counted as late after 250 ms and 512 KiB/s, so the own validator was replaced by five witnesses, and those by further ones.
4. A firm whose goodput had collapsed counted as quiet, and got the cold window of 175,000 at every node.
5. A node without a backlog of its own regained that window in five heights.

**Fix.** While the links are slow, bundles have an eighth of the size; requests count as late after 1 s and 32 KiB/s; a quiet firm gets the mean firm's credit; and the headroom grows by a quarter in a height, not fourfold.
In the SDK, an overloaded firm waits twice as long as its receipts take, and returns to its own nodes if another firm's node is late too. An omission of a foreign batch counts only for foreign batches.

| Change, each with those above it | Transfers a second from second 15 to 35, for each run | Afterwards |
|---|---|---|
| None | 17,700; 10,000 | Under 5,000, with all uplinks full |
| The delays of requests | 13,400 | No decay in 55 s |
| The quiet firm's credit | 16,300; 10,600 | Down to 2,300 and 4,800 |
| Small bundles, and the slow headroom | 16,900; 19,600; 19,300; 19,500; 18,700 | No decay if few batches moved. Two runs moved a large firm, and ended at 3,400 and 4,400 |
| The SDK | 19,500; 19,600 | Under 1% of the bytes go to foreign nodes |

Two or three runs shared six cores. Once only the largest firm has a backlog, its own uplink limits it to 6,400 a second; the last two runs had 4,800 to 6,900 then.

**At twice the capacity** the claims of slow links then lapsed between the blocks, so large bundles and pulls returned: one run of `links/all2` had 85%. The links now count as slow for as much longer as the claims have gone on, up to 6 s.
After their first 5 s, two runs lost 2 and 0 rounds without that, and two with it none; the quiet firm's p99 was 3.5 and 3.1 s, and then 2.4 and 3.6 s.

**Cost.** A faulty root can claim slow links. Bundles then have about 1.5% more bytes and a signature for each 100 rows, and a witness can delay an attestation by 1 s and more instead of 250 ms, until it counts as silent.
After a late commit, the cold window then returns in 30 heights instead of 5.

**Tests.** `TestBundlesAreSmallWhileTheLinksAreSlow`, `TestLinksCountAsSlowForLongerAfterALongSeriesOfClaims`, `TestRequestsThatWaitOnSlowLinksAreNotRepeated`, `TestColdWindowStaysAwayWhileOverloadedLinksAreSlow`, `TestOverloadedFirmWaitsTwiceAsLongAsItsReceiptsTake` and
`TestOverloadedFirmReturnsToItsOwnNodesIfAnotherFirmsNodeIsLateToo`. The simulator did not show the collapse, because it has neither the SDK nor the real attestation requests.
