# On congested links, `zuvaro status` passed during a stall

**Found by** a model tester of the health checks, on real processes. It was a regression of [the fix for long delays](long-delay-stops-chain.md).

**Symptom.** With 2 Mbit/s for all peers, `status` and `/readyz` passed with a last block of up to 41 s. Nodes that shared one clock raised clock alarms.

**Cause.** The stall time added four quorum delays, which the congestion raised. The clock offset assumed equal delays in both directions.

**Fix.** A stall is again four block intervals without a commit. The offset is the smallest that explains a peer's answer.

**Cost.** Where a height takes longer than that, the health checks fail between commits. The reported offset can be too small by a round trip.

**Tests.** `TestCongestedLinksDoNotHideAStall`, `TestOneWayDelayIsNoClockOffset`.
