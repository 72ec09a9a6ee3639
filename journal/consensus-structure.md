# Splitting the consensus machine

**Problem.** `consensus.Machine` had 197 methods in 23 files, and any of them could write any of 78 fields. The locking rules, about 250 lines, were hard to tell from the
timing rules around them. One callback read and synced the block log in the middle of a step.

**Result.** The machine has 26 methods that pass events to 15 components. The largest, `roundTimer`, has 22. Each owns its state and has a field for each component that it
uses, so the struct shows the dependencies, and they form layers. All read one `decisionState`: the view, the round, the lock and the certificates. Three calls go
upwards: a built certificate, a new round, and a finished background check.

| Option | Result |
|---|---|
| Components that point back at the machine | Not built: it only renames the methods |
| A tally that returns thresholds to a driver, as in Malachite | Not built: it changes the order of effects, so no digest could check it |
| Layered components over one shared decision state | Chosen. The shared state is a convention: Go cannot make it read-only within a package |

## The check

The simulator's digest covers every message and its time. Seeds 1 to 2,000 ran before and after each step.

| Step | Equal digests |
|---|---|
| The split | 2,000 |
| Confirmations are read by an effect, and the parent's is an argument of `EnterHeight` | 1,724 |

The second step is no pure refactoring, since an answer to a confirm request now follows the other effects of its step. The differing traces were not compared.
524 of the seeds ended early in both builds, most of them by a bug of the workload that was fixed afterwards, so they check less.

A script moved the methods and rewrote the references from a table of owners, and printed each reference to a higher layer. It also translated the mutation patches.

The signer still reads the log when it is asked to confirm a height below a state sync. It does not sync.

## Timers

| Before | Now |
|---|---|
| Four times at which a block was due: for the timers, the pace, the voter's inclusion rule and the proposer's | One, and a tolerance for a proposer that saw another parent time. Cutting early is harmless once no prevote depends on the pool |
| An overload mode that suspended strict rounds, with suspicion, confirmation and waivers | Deleted. The time spent checking slices extends the round, by at most half of `decision_timeout` |

Pausing the timer during checks was rejected on paper: a faulty proposer chooses that time, and with 30% abstaining the timeout certificate waits for the slowest honest validator.

A height with a lost round costs a mean validator 77 consensus messages among 24 validators, and 78 among 60 (`TestMessagesOfALostRoundDoNotGrowWithTheValidatorCount`).

Without the 40 ms that a proposer waited for offers, the test of an outage with 11 hung proposers restarted at another position and took 5.2 s instead of 4.8 s.
The proposers of rounds 5 and later were first probed in round 3. They are now probed in round 2.
