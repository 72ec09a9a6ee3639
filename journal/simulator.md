# Deterministic simulation

**Problem.** The protocol was checked only in an abstract model. The real code needed its own check, cheap enough for a million runs.

| Option | Result |
|---|---|
| Simulate the consensus state machine alone | Misses recovery, catch-up and the wiring between components, where all the bugs below were |
| The whole replica with real BLS | Not built. At 1.5 ms a pairing check, a height of five nodes would cost about as much as a whole seed does now |
| The whole replica with a model signature | Chosen: 25 to 35 ms of CPU a seed on a shared machine, against an aim of 20. The profile is flat; Ed25519 is the largest part, about a quarter |

**Checks on what could be certified.** Waiting for two nodes to commit different blocks needs a long chain of luck. The checkers
instead record every released vote, assume the faulty keys' signatures on everything, and fail when a second commit certificate
could be assembled, or at the first vote that breaks a lock or the fence.

**Coverage had to be measured.** The first version passed thousands of seeds while hardly reaching the interesting states:

| State | Before | Change | After |
|---|---|---|---|
| A lock released by a later polka | 18 in 8,000 seeds | A fault that shows each polka to few validators and hides locks | 154 in 6,000 |
| State sync | 0 in 300 | No wait for offers, because short chains replay within it | 339 in 8,000 |
| A fork | 5 in 5,000 | An adversary that certifies each side's own votes, beside a partition | 280 in 10,000 |

**Bugs found.** No run broke agreement or durability.

| Bug | Rate |
|---|---|
| A follower forwarded batches to a proposer whose block was already built, so they expired | 10 in 5,000 seeds |
| State sync could move a node to the other branch of a fork ([state-sync.md](state-sync.md)) | 1 in 15,000 |
| A node at the tip never repaired a damaged epoch proof, because only a node that was behind asked its peers | 2 in 83,000 |
| A round that needed a wiped validator waited out its timeout, up to 8 s | Next table |

Time from the end of all faults to the first commit, in the seeds without a faulty validator (about three in ten):

| Version | Seeds over 10 s | Seeds over 5 s |
|---|---|---|
| At first | 19 of 12,000 | Not measured |
| A recovering validator answers a retried vote with an abstention | 0 of 8,000 | 20 of 6,788 |
| Also: it abstains as a proposer, and refusing a proposal sends the timeout at once | Not measured | 3 of 12,000 |

So the target of 5 s is still missed in about one such run of 1,200. One known cause is a late round whose block died with its
proposer. Timing out as soon as that proposer disconnects would also end rounds whose parts are merely in flight, so it was not done.

**Mutants.** Scripts that passed at once were not all effective: in the first mutation check, three of 26 mutants survived and a
fourth was caught only by accident. In one script the isolated old set was itself a quorum and simply committed. Forwarding the
certificates of fence answers turned out to be redundant with catch-up, so its script now observes the message itself. The 300 random
seeds of `go test` alone miss most fence mutants, which is why the scripts exist.

## An attempt at a million seeds

At commit `3c8846d`, ten processes each took 100,000 of the seeds 1 to 1,000,000. Three finished in 5 to 7 minutes. The other
seven slowed down tenfold, and their memory grew until several were killed at 32 GB; the cause is not known. About 756,000 seeds
ran, and three failed.

- Seed 700156: a validator that had signed at (4, 0) was rolled back, fenced at (3, 1), and voted at (3, 4). It had never signed
  there, and the fence permits it. `checkFence` refuses any position below the highest one signed before a restart, which is
  stricter than the protocol. The check is unchanged, so the seed still fails.
- One seed from 100,001 to 200,000 and one from 200,001 to about 270,000 failed. Their numbers and messages were not saved, so
  they are unexplained.
