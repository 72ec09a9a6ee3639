# `go test ./...` failed on two cores

**Found by** a model tester of the README: the scenario package hit Go's timeout of 10 minutes with 8,466 goroutines, and `processtest` took 584 s.
A second run ended after 592 s and 586 s, with two failures: `TestRestoredAndWipedValidatorsSignNoConflictingStatements` got one validator's evidence list in 20 s instead of a quorum's,
and the new node of `TestIndexFollowsTheValidatorSetWithoutARestart` never became current.

**Cause.** The writers do not spin: a profile shows signature checks and HTTP calls. Their open-loop load piles up when their process gets too little processor time.
Linux divides that time between sessions. Each devnet node had its own, but both packages' test processes, their commands and the nodes that tests start directly shared that of `go test`:
together they got 0.4 cores, and each of the other nodes up to 0.17. Also, both packages mostly wait for blocks, one or two tests at a time, and need about 10 minutes anyway.

**Fix.** `devnettest.NewCommand`, the follower of the SDK's integration tests and the two recorded scenarios get their own sessions, as [the other scenarios](scenario-measured-its-own-delay.md) have.
Limits, loads, seeds and parallelism are unchanged. The documented command and `.ci/run` pass `-timeout 30m`.

**Tests.** `TestCommandHasItsOwnSession`, and [a complete run on two cores](../../docs/testing.md).

**What remains.** On a busier host, two complete runs passed, but `TestLyingAPISkewedClocksAndKeyRotationsCauseNoWrongAnswer` took 12 minutes in each, against 3 with only one other test beside it on a quieter one.
Its load continues while it audits the disks, which took up to two minutes, so it still builds a backlog.

**Cost.** Ctrl-C no longer reaches those processes; Linux kills them when the test process ends.
