# The pace of heights

**Problem.** Only a proposer's own clock delayed its block. Faulty proposers that proposed at once passed a height in
about 4 ms of simulated time, and an offense was committed 30 heights after an honest node held it. A backdated parent
also made the next honest block due at once: with one faulty validator of four, 15 heights passed in 11 s.

The options were decided by reasoning; only the chosen one was built.

| Option | Result |
|---|---|
| Require a block's time to be an interval above its parent's | Rejected: after a stall or a run of backdated blocks, block time has a credit of any size. With a lower bound on block time too, clocks would decide liveness |
| Wait an interval after each commit | Rejected: adds the decision's latency to every block |
| Wait an interval after the parent's proposal | Rejected as the limit: every delay in one proposal's arrival carries into all later blocks |
| A token bucket on each validator's monotonic clock | Chosen: 3 tokens absorb jitter, and a 5% surplus covers clock rates, so honest blocks never wait |

**No debt.** A node that has caught up on 1,000 heights must not wait 1,000 intervals, so the bucket stops at zero. That gives
faulty proposers nothing: a validator that was left out of a quorum loses its part of a token too.

**Timers.** A prevote that waits for its token is no refusal, and the wait is not load: otherwise an early proposal
would end its round or lengthen the next height's timeouts. Round timers also start no earlier than an interval after
the parent's proposal arrived. Before that, a backdated parent left the next proposer 400 ms instead of 1,400.
