# The test suite on two cores

**Problem.** Under `taskset -c 0,1`, `go test ./...` ran into the 10-minute timeout of `internal/testkit/scenario` (`530724d`).

**Cause.** Nothing hung. The client-fault test saturates two cores by itself: five validators with a block every 100 ms, and one process with every client and proxy.
That process got a third of a core. Its load is open loop, so its backlog grew, to 11,000 goroutines at the timeout.
The disk-rollback test shared the process, and had run for 400 s instead of 22 s.

The table gives the client-fault test alone on two cores, one run each. Other jobs ran on other cores. They shared the test process's scheduler autogroup, which lowers its CPU share.

| Option | Result |
|---|---|
| Unchanged | 368 s with the CPU profiler; four reads timed out |
| The source of `52c5fe7` | 314 s, so a regression was the wrong guess |
| Without conditional settlement | No faster; stopped after 2 minutes |
| Validators at nice 5 | Little faster; stopped after 2 minutes |
| Validators at nice 10 | 137 s; 132 s with all processes in one autogroup |

**Decision.** The test has its own package, `stresstest`, whose validators run at nice 10. Load, faults, limits and seed are unchanged. On two cores the chain then reaches about 450 heights, not 2,500.
`partition-return` runs without a second cluster: beside one, its evidence took 20 to 23 heights of the 20 allowed, and without one 13 to 18.

The two heaviest tests of `blackbox` run in sequence, because the overload test once missed its drain timeout beside the other. The package then takes 243 to 256 s instead of 181 s.
The test of conditions takes 46 s instead of 170 s, but the overload test is no faster (100 s against 77 s). Nice 10 made `blackbox` slower beside `processtest`.

**Open.** These tests still depend on spare CPU. `resource-exhaustion` once measured a faulty block share of 0.395, above its limit of 0.383; the cause is unknown.
With four heavy packages at once on four cores, three scenarios and two tests
of `blackbox` failed, and so did `stresstest` beside `scenario` on two cores. `.ci/run` gives each package four cores.
