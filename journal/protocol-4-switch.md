# Changing the binary at the stop for protocol 4

## Problem

This release votes only in protocol 4, and 0.4.0 only below it. So a quorum must change binaries at one height, and settlement pauses until the slowest operator of that quorum has acted.
The goal was under 30 s. Release 0.4.0 cannot be changed: it does not exit at a stop, and its `status` advises an entry in `completed_upgrades`, with which it passes the stop in protocol 3.
A node that fails to start would also show that only during the pause.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Vote in both protocols, as 0.4.0 [did](protocol-3-switch.md) | No pause, but two data paths and two inclusion rules stay in the code |
| A command that waits for the stop, followed by `systemctl restart` | Needs root and a second unit that survives reboots. The new binary first runs during the pause |
| A wrapper that starts 0.4.0 first, and stores which release is due | That file can disagree with the data after a restore or a wipe, and 0.4.0 would open data of protocol 4 |
| **`node --previous-binary`: this release starts first, and runs 0.4.0 as a child only while the chain needs it** | Stores nothing, and needs nothing from the service manager. Each start before the stop proves that the new binary opens this home and links with its peers |

This release hands over if its state is below the stop, a quorum answers its probes, and it is not behind. It takes over if the child reports the stop, exits, or stays behind at one height for 10 s.
The child gets `completed_upgrades` without the name of any stop for protocol 4 that is ahead. The report of 0.4.0 has no field for a stop, so the supervisor matches the start of its explanation.

`node check` reads the data directory without its lock, through the file system that discards writes, and rebuilds the state. The API was not used: it needs a credential, does not list passed stops, and
would not show that this release can read the files.

## Measurements

The longest time between two settled files of 1,000 rows, submitted one after another, with every node supervised. Blocks came each second, so that time is about 1 s without an upgrade.
All processes shared three cores of a busy machine. Each run ended with the expected balance.

| Devnet | Seconds, for each run | `node check`, s |
|---|---|---|
| 4 validators | 6.2, 6.3, 6.1 | 0.01 |
| 16 validators | 6.4, 6.4, 6.4 | |
| 4 validators, 2 million accounts | 6.7 | 0.5 |
| 7 validators, one of them frozen | 8.3 | |

Four seconds are detection. The supervisor polls `/servingz`, which fails after four intervals, and only then `/statusz`, which probes every validator. Polling that directly would save those seconds, but send probes
between all nodes for the days before the stop. One second is the restart fence. Not measured: 200 validators, a long replay after heavy load, and a running systemd; the drop-in passed only `systemd-analyze verify`.

## Costs

- Each restart before the stop starts two releases in turn, and `config.toml` must suit both.
- Release 0.4.0 does not advance the signer mark, so that guards only from the stop on.

## What a check beforehand made possible

Four known issues had remained because no step preceded the replacement of a binary, or because the release voted in old protocols.

| Issue | Rule now | Deleted |
|---|---|---|
| [A restored follower passes a stop](bugs/update-stops-above-passed-stop.md) | Every node above an undeclared stop is stopped. The check names the missing entries | Three ways to guess whether a node had run there, and `SKIPPED_STOP` |
| [A passed stop executes in protocol 2](bugs/passed-stop-executes-in-protocol-2.md) | That block executes only with a certificate of its next context | The survey |
| [An unmarked successor pays again](bugs/successor-pays-again.md) | With a genesis of version 1 or 2 that names no reference file, nodes attest and `founding export` runs only with lookalike files or the declaration `first-chain` | |
| [The upgrade check passes in a shallow clone](bugs/checks-pass-without-coverage.md) | It fails | The list of skipped checks |

The declaration is a file with the chain id. A config key would stop 0.4.0 from starting. A suffix of the stop's name would survive a lost disk, but a vote that forgot it could not be repaired after the stop.
Clients need no declaration, because validators attest every row. A false declaration cannot be detected.

## Tests

`.ci/upgrade.sh` uses the real binary of 0.4.0: a first stop that it passes unmarked, a second one under load, and nodes of 0.4.0 that reach it from upgraded peers by catch-up and by state sync.
Once, outside the test suite, the stored home of 0.3.0 went through protocol 3 to protocol 4 under one supervisor: it paid only after the declaration, repeated its old rows, and expired its old group.
The Go tests are in `internal/node/replica/protocol4_test.go`, `internal/tools/upgrade` and `internal/testkit/processtest/upgrade_test.go`.
