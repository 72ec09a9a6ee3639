# The rules that protocol 3 must change

Blocks of protocols 1 and 2 must replay, so a fix cannot change their validity, results or state roots. Each change below needs a new protocol version, and ends
a [known issue](../README.md#known-issues). [The switch](protocol-3-switch.md) is built; a rule leaves this list once it is. The expected-failure test of that issue is its acceptance test. Paths are under `internal/core/`,
unless they start with another directory.

## Payments

| Ends | Change | Code |
|---|---|---|

## Not ended by any rule

| Known issue | Why |
|---|---|
| [`recreated-record-signs-again`](recreate-record-loses-acknowledged.md) | A height whose every copy is lost looks like one that was never reached |
| [`stale-agreed-height`](recreate-record-misses-joined-validator.md) | No running node has a trace of the later blocks |
| [`retired-set-forges-receipt`](retired-set-forges-receipt.md) | The forged file is what an honest chain without the retirement could have produced |
| [`adjacent-commits-name-nobody`](fork-verdicts.md) | An honest validator can sign both after amnesia, and the forger chooses the format of its proof |
| [`invalid-votes-hide-equivocation`](invalid-votes-hide-equivocation.md) | A peer can send more invalid votes than any node can check in 20 heights |
| [`readmitted-key-repeats-offense`](readmitted-key-repeats-offense.md) | The state has no trace of the offenses of a key that protocol 2 forgot and readmitted |
| [`split-vote-demotes-nobody`](split-vote-demotes-nobody.md) | Voters see the same when the proposer is honest and a fifth of the power is slow |
| [`saturation-demotes-honest-firms`](saturation-demotes-honest-firms.md) | A faulty proposer can send exactly what a slow one sends |
| [`unbounded-statements-of-one-key`](surplus-votes-mask-offense.md) | A key can sign more than any node can store or any chain can commit |
| [`archive-rollback-passes-verify`](pruned-history-rots-unnoticed.md) | An older copy has the bytes that a valid archive had |
| [`feed-repeats-page-into-pipe`](four-wrong-answers.md) | The command cannot learn how much its consumer has processed |

The other known issues, of overload, relays, recovery time and the build, have no fix yet that needs a new rule.
