# With seconds of delay between validators, nothing committed

**Found by** a model tester, as a lead; reproduced on real processes, with TCP proxies and with delayed packets.

**Symptom.** With 3 s of one-way delay, no block committed in 150 s, in each of three runs.

| Cause | Fix |
|---|---|
| A connect had 3 s, a handshake 10 s, and an acknowledgement 4 s | 15 s, with a further attempt every 3 s; 45 s; 4 s and two round trips |
| The kernel's round trip ends at a proxy, and rises only after minutes | A node without a recent commit pings the validators. The time within which a quorum answers is the least round trip for consensus, inclusion and downloads |
| Consensus read the round trips once a height | It reads them in each round |
| Timeouts hardly grew after round 6 | They keep growing by half their base while [over a third of the power](stale-delay-stalls-chain.md) sends late proposals or votes |
| Lookups, attestations and the read barrier had 3 s | They add the quorum delay |
| A health probe had 1 s, so `status` said "cut off" | It uses the pings' answers of slow peers. A longer stall time was [undone](congested-stall-reports-settling.md) |

A delay rises only after two successive samples, so a pause lengthens no round. The relay trees keep the kernel's round trips, because pings include queues.

**Result.** In the same three setups a height takes 10 to 17 s, payments settle, reads succeed, and a wiped validator votes again.

**Cost.** A stalled node pings each validator every 5 s. An unauthenticated connection can stay for 45 s.
A call that cannot be served waits up to three quorum delays beyond 3 s for its `NODE_BEHIND`: under such a delay, no answer could arrive within 3 s.

**What remains.** The proposer of the height at which the delay begins can be demoted. No link forms above a round trip of 15 s.

**Tests.** `TestTransferSettlesUnderAnUnmeasuredDelay`, `TestTimeoutsFollowARoundTripThatRisesDuringAHeight`, `TestQuorumDelayFollowsOnlyALastingDelayOfAQuorum`,
`TestConnectOutlastsALongRoundTripWhileItIsRetried`, `TestHandshakeOutlastsTwoLongRoundTrips`.
