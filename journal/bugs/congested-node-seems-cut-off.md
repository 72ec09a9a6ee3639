# `zuvaro status` called a congested node cut off

**Found by** a model tester of slow networks, on real processes, beside another bug.

**Symptom.** With every link up and a backlog on each, `status` said that the node was cut off.

**Cause.** Probes had the lowest priority of a link, so they waited behind the whole backlog and missed their second.

**Fix.** Probes are sent first. Their queue holds 4 KiB, so they cannot delay a vote. A probe still waits for the bytes that the kernel already holds.

**Test.** `TestProbeIsSentAheadOfABacklog`.
