# The switch to protocol 3

## Problem

Several fixes change execution, and old blocks must replay. The switch to protocol 2 depended only on the name and height of a stop. A quorum that
passed that stop on the old release, through `completed_upgrades`, left [a history that did not replay](bugs/completed-upgrade-invalidates-history.md).
The general steps for an upgrade advise exactly that setting.

## Options

| Option | Result |
|---|---|
| A context of version 3 | Not built: every SDK and verifier of 0.3.0 would fail at the stop, although no proof needs a change |
| The protocol in the state, switched by the stop alone | Not built: only the next state root would show what the quorum ran, so replay and catch-up would have to try both. A 0.3.0 validator that lists the name would commit the same block, confirm another state, and be named for it |
| **The protocol in the state, switched by a marker in the block at the stop** | Chosen. Execution depends only on the state and the block |

The marker is an empty schedule report. Release 0.3.0 decodes it and finds it invalid, so no old history has one, and no format changes.
With the real binaries, a 0.3.0 validator that lists `protocol-3` exits with "a quorum certified an invalid block", and catches up once it is replaced.

## Costs

- The block at the stop still follows protocol 2, and carries no report of absence and no complaint.
- This release keeps the rules of protocol 2 for voting, not only for replay. A chain that never votes keeps their bugs; `status` says so.
- A validator that is still on 0.3.0 at the stop wastes its turn, and its firm can be demoted for that.
- 0.3.0 answers a probe at a stop as if it could vote, so `status` cannot name the validators that lack the upgrade.

## The alarms in the upgrade check

`.ci/upgrade.sh` had ignored the backfill alarm of two nodes. The alarm is right: a node that installs a snapshot lacks heights, and its operator must replace no other
disk meanwhile. Whether a node installed one depended on the chain's height at its start. The check now makes the wiped node install one, and accepts one alarm
only after an installation in the same log. `/readyz` must then pass, which needs the whole history.

## Tests

`TestOnlyAMarkedBlockAtTheStopStartsProtocol3`, `TestOnlyAMarkedBlockGetsAPrevoteAtTheStopForProtocol3`, `TestUpgradeToProtocol3AtEachHeightOfAnEpoch`,
`TestChainMovesToProtocol3AcrossAPowerCutAtEachHeight`, `TestRandomFaultsAcrossTheUpgradeToProtocol3` and `.ci/upgrade.sh`.
