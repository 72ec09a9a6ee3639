# Silent relays, false roots and bundles for the proposer alone

In simulated cuts of four machines or a site, about 0.1% of the batches missed a block, and the tail was lost rounds. So the first three changes remove waits that were found by reading; their gain did not show there.

| Wait | Change |
|---|---|
| A retry took the next tree, even if that was silent too | It passes over trees that lost a bundle in the last 2 s |
| With a silent root at the proposer's site, a busy firm's direct copies never left, because streamed bundles used up their limit | The proposer is sent what later bundles have overtaken |
| A site without its root asked the proposer, each validator for itself | The next tree's root fetches one copy |
| A silent parent was tried again after 30 s | It stays avoided for 30 minutes, unless it relays or gets a new link |
| 1 MB a second sent to the proposer alone gave the others a p99 of 1.8 to 2.1 s between continents | It verifies direct copies only while the sites can pull them in time: 1.5 s |
| False roots got up to 24 copies | Two for each site that the round trips explain get every bundle, at most 12; the others share 1 MiB/s |

**Open.** An entry node that sends its bundles only to the root at the proposer's site gives a simulated p99 of 2.8 to 3.1 s. Rationing the entry firms whose bundles had to be pulled gave 1.9 s, and is not in the product.
