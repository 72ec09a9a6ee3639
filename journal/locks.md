# Locks and round changes

**Problem.** Votes must aggregate, and a faulty minority must not be able to stall a height by choosing who
learns of a polka and when.

"Model" below is an abstract model of 4 to 7 validators, 3 heights and 6 rounds without cryptography or real
time, which was explored before this code existed.

| Option | Result |
|---|---|
| Nil votes, as in Tendermint | Rejected: a quorum of mixed nil and block votes is not one aggregate. Timeout certificates replace them |
| One variable for lock and valid value, raised by any higher polka | Safe, but in the model one faulty validator of seven stalled 100 of 100 rounds by revealing a hidden polka late |
| Lock only on a polka of the current round; report the lock on entering a round | Stalled 100 of 100 rounds when a collector withheld the timeout certificate from validators that it then locked late |
| The same, and the proposer sends the admitting certificate to everyone before it waits | Chosen |

**Waiting for locks.** "All locks" never arrive while any validator is dead, so every round change would pay the
whole wait. The proposer does not wait for a disconnected validator, which could not receive the proposal either.

**Early timeouts.** A timeout never affects safety, so three conditions skip the timer: a fenced validator, a
disconnected proposer, and connected validators that have not timed out being no quorum.

The third came from a failed test. With 2 of 4 validators down and one returning, commits did not resume in 5 s:
the returning validator was fenced, the two others saw a proposal, and waited the whole decision timeout (4 s in
round 2) for a quorum that could not form. Fenced validators now send their timeout to everyone, and that test
passes with its limit unchanged.
