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

The summary of a batch now counts these runs. None of 193,993 took over 5 s in the sweep described below. No single change explains
the gain: commit `3c8846d` already had none in 7,842, though 49 of those took over 3 s. A late round whose block died with its
proposer can still take longer. Timing out as soon as that proposer disconnects would also end rounds whose parts are merely in
flight, so it was not done.

**Mutants.** Scripts that passed at once were not all effective: in the first mutation check, three of 26 mutants survived and a
fourth was caught only by accident. In one script the isolated old set was itself a quorum and simply committed. Forwarding the
certificates of fence answers turned out to be redundant with catch-up, so its script now observes the message itself. The 300 random
seeds of `go test` alone miss most fence mutants, which is why the scripts exist.

## The first million seeds

At commit `3c8846d`, about 756,000 of the seeds 1 to 1,000,000 ran. Three failed, and seven of ten processes slowed down tenfold
and grew to 32 GB. The first guess was a leak, but the live heap was 1.7 MB after 100 seeds and after 600. Rerunning 100,001 to
280,000 in processes of 500 seeds each, with a stack dump of the slow ones, explained all of it. None of the four causes let two
blocks commit or named an honest validator.

| Seeds | Cause | Change |
|---|---|---|
| 174685, 230298, 270522 never ended | A convicted validator with over 2/3 of the power never proposes. With no proposer reachable it timed out early, its own timeout was a certificate, and one task passed through millions of rounds. The effects filled the memory, and the garbage collector then slowed the other workers | Such a validator awaits the timer. A batch reports a seed that runs for 3 minutes |
| 185179: no commit in 20 s | After power losses, the only holder of a polka's block was a locked validator with 5% of the power that had not signed the polka. Proposers asked only the signers, then built blocks that the locked validators refused. Only the holder's own turn to propose would have ended it | The proposer also asks those who report the lock, once the signers have been asked |
| 257890: a position was sent before it was durable | A corrupted record lay among the last of a sealed segment, whose successor was torn. Recovery removed the successor, which was the proof that the segment had been synced, and did not sync its own mark. After one more power loss, the damage would have looked like a torn tail, and the later records, with the signer record, would have been dropped without a report | Recovery syncs the mark if it found damage |
| 700156: a vote below an earlier one | The check was wrong. The validator alone had seen the commit of height 3, voted at (4, 0), and was rolled back. Its fence at (3, 1) bars (3, 2) and (4, 0), and it voted at (3, 4), as the protocol allows | The check compares with each earlier vote and has exactly this exception. All 11 fence mutants are still caught |

With these changes alone, all six seeds pass. Each cause has a scripted test; the three for the product fail without their fix.

Rejected: asking all validators in turn for a block, which takes minutes with 200; and removing the torn segment only after the
mark is synced, because a torn mark in a segment that is not the last would count as damage. A power loss between the removal and
the sync therefore still drops those records. That needs a corrupted disk, and the restart fence treats it as a rollback.

**After the fixes,** seeds 1 to 825,000 passed, each once, on the changing head from `076eac5` to `ae31751`.

**Denser faults.** A temporary variant had a fault every 0.1 to 0.3 s, more corruption and power losses, and disk audits of 10 to 30%.
Seed 911 of its first 10,426 failed: a validator locked again on a block whose stored copy, in a sealed segment, had been corrupted
while it was down, and the store did not write the block a second time. The store now reads such candidates when it opens. Another
100,000 seeds of the variant passed.

**Cost of a seed.** 33 ms and 11 MB of allocations. Ed25519 takes 22%, allocation 21%, and no other part over 10%, so there is no
cheap large gain. A model of Ed25519 would need a seam in production code.

## A million seeds on one commit

Two more seeds failed on the way, both with a third or more of the power faulty. Neither check was changed.

| Seed | Cause | Change |
|---|---|---|
| 614929 at `8c499a4` | One of the two commit files lacked an epoch proof, so the node took its certificate as a vote. It did report the fork, but listed a lesser offense of one validator first | An answer lists its forks first |
| 955741 at `1502cd4` | A node installed a snapshot just above a cutoff while its peers' tips were in the same epoch, so it never fetched that cutoff's proof. A fork then cut it off before the repair, and it could not verify either commit | A snapshot is accepted only with the proofs of all cutoffs up to it |

At `50184ae`, seeds 1 to 1,000,000 all passed, in 29 minutes on 30 cores of a shared machine. In one run without a faulty validator,
commits resumed after more than 5 s; it was not examined.

The same seeds all passed at `c398037`, which added the proposer probe and chunked snapshots.

## An adversary that chooses

**Problem.** Release 0.2.0 had four faults that those million seeds missed. The adversary omitted, delayed and twinned, but its blocks had
no participation data, it served no history, and its chains had at most 18 heights. No check covered the share of blocks or their rate.

| Decision | Other option | Reason |
|---|---|---|
| Three kinds of run | All choices in the runs with random faults | The share and the 20 heights are promised only on timely links, and a faulty quorum ends every promise but one |
| A run is extended while the faulty validators are over 2 blocks ahead of the promised rate | 1,000 blocks in every run; or a statistical bound on short runs | 1,000 blocks take 2 s and more, and a bound on short runs would fail seeds that keep the promise. One run in 200 has the full length, for small gains |
| The adversary executes each candidate block and sees who proposes next | A copy of the schedule's rules | The same search ran on the old and the new rules |
| It restates the sync wire format | A production server on a forged store | The guards under test would limit what it can serve. A test fails if no forged snapshot is installed any more |

**On the rules of 0.2.0,** seeds 1 to 10,000 have 990 runs on timely links and 1,018 with a faulty quorum. That copy had no schedule
reports. The checks of the pace, the share and absence only counted there, so that they did not hide the others.

| Fault | First seed | Failing seeds |
|---|---|---|
| An honest validator confirms a backfilled block against its own earlier statement | 72 | 43 |
| Junk hides an equivocation | 83 | 251 |
| A detected offense misses its 20 heights | 142 | 3 |
| Its cause: heights outrun the pace | 46 | 395 |
| Faulty validators exceed their share of 1,000 blocks | 169 | 74 |
| Its cause: an honest, timely validator is absent | 40 | 736 |

The late offense needs 20 captured heights within the 50 ms of gossip. The first versions found it in at most 1 of 10,000 seeds.
A distant witness and faster links hardly helped, because few validators give short runs of captured heights. Sets of 24, and an
offense every 24 heights by a key whose conviction costs the others nothing, gave the rate above.
The first forger did not return to real times after a backdated block, so the signer refused most of those snapshots.

**On the new rules** it found more. The attacks on the schedule are in [schedule-review.md](schedule-review.md).

| Fault | Rate |
|---|---|
| A forged snapshot held one validator set in two orders. The node verified a certificate under one, read its bitmap under the other, and committed evidence against an honest key | 1 in 3,000 runs with a faulty quorum |
| After 300 invalid values of its own step, a double vote waited 4 to 36 s for its check | 5 in 2,000 runs on timely links |

At `d12dbbb`, seeds 1 to 20,000 passed at 43 ms of CPU a seed, on a busy machine.

**Not covered.** The junk always precedes the offense. Each validator is a firm of its own. The adversary's valid blocks hold at most one small batch.

## Links with distance

**Problem.** All links had one delay and no capacity, so no simulation showed the 9 s that 0.2.0 took between continents.

A connection sends bursts within a congestion window, and only a blocked one costs an event. Simulating each packet was rejected as
too slow for 1,000 validators. Computing a message's arrival when it is sent was rejected because a vote could then not overtake queued data.
The model gives the measured 686 ms for 256 KiB on an idle link of 150 ms, and 77 ms on a warm one, within 5%.
With the data path of 0.2.0 at 15,000 transfers a second on the global network, p99 at the entry node was 1.9 s with 80 validators and
5.3 s with 200. Real machines gave 9.0 s at the client, so the model shows the fault but understates it. The run of 200 took 67 s and
6.5 GB; 1,000 validators at 200 transfers a second took 170 s for 5 simulated seconds of load.

**A lagging follower.** Of 159,921 runs with random faults at `10fb208`, 10 never held the whole history. The four that were examined had 200 ms blocks, a topology,
and a state sync threshold of 1 height, against the default of 100. Wrong guess: each snapshot opened a new gap, so the threshold was raised to 6 there.
That hid a fault that needs no low threshold. Backfill ran only while the node knew of at most one later height, and a distant follower of 200 ms
blocks always knows of more, so it never fetched its history or repaired a damaged block. Backfill now waits only while the node is more than
the catch-up window of 16 heights behind. The threshold is 1 again, and the three failing seeds of a later search (94009, 102919, 108119) pass.

**Slow resumption.** The three late seeds above had not been recorded. The same runs had one, seed 70457. Its round 3 had a proposal, but the block died with the
restarted proposer, and a validator that the timeout certificate needed waited 5 s for a decision. Such a round now ends at the proposal
timeout once the proposer has stopped, abstained or timed out. Parts in flight still have that time.
Seed 2776 at `e5677ae` had another cause: a silent partition lost a late round's proposal, and nothing sent it again. The proposer now answers a late lock report with it.

## Attacks on the data path

| Finding | Rate | State |
|---|---|---|
| Both first pulls went to dropping parents, so validators complained about an honest proposer | 4 of 780 runs on timely links | Fixed: the proposer is asked sooner |
| Honest blocks omitted batches that faulty roots had dropped | 17 of 780 | The first retry also goes to the proposer. 1 of 2,009 remained |
| After a parent from the future, voters judged an honest block by a later due time than its cut | 15 of 2,009 lost a round, and one could demote | Fixed: the cut is the due time. 4 and none remained |
| A faulty proposer proposes at once. Its block is judged on arrival, but commits only with the pace's token, and so acts as an empty block | 46 of 2,009 | Fixed: it is judged again at the token |

**Still failing** at `0fae7ba`: 6 of the 2,009 runs on timely links among seeds 1 to 20,000. In five (10444, 12312, 12735, 13107, 15034), faulty relays dropped batches or starved
nodes, and a block omitted a batch 0.56 to 1.16 s old; their causes were not traced. In 12483, one of two honest validators lagged by three 200 ms heights, and the other complained
as soon as its block arrived, which with the faulty keys is a quorum. Four more runs lost an honest proposer's round.

## The check of 0.5.0

On `45a4393e`:

| Check | Result |
|---|---|
| Seeds 1 to 200,000 | Two fail, both on timely links, and neither with a wrong answer. In 50,523 [a censor escapes](censorship.md) a complaint. In 97,770 [an honest proposer can get one](bugs/late-block-blames-honest-proposer.md). Each is a known issue with a scripted test |
| 2,000 settlement seeds from 1,000,000,000 | None fails |
| 134 mutants | All are caught. To save time, each first ran the test that had caught it before, and the run without a mutation was left out |

The mutation check had not run for a long time, and its first run left nine mutants uncaught.

| Mutants | Cause | Now |
|---|---|---|
| Two | The patch applied, but no longer compiled | Repaired |
| The state root omits the reports; the penalties | The tests compared the roots after different blocks, which differ anyway | A snapshot with one changed byte must be refused |
| Evicted votes are never checked; a full queue drops the newest vote; own conflicting votes have no larger burst | Probably the flood log, which finds the same offenses. That was confirmed only for the last | Two unit tests, and a run in which an accomplice has used up that log's budget |
| A verified statement gets the set of its height | A claim's signatures are checked again before it names anyone | The statement must be dropped |
| Voters ignore a trailing bucket | The scripted test is also saved by the time for a lagging proposer | A test of the machine alone |

**Text scenarios.** The files in `internal/testkit/simulator/testdata/protocol` run on the simulator's replicas, not on bare machines as first drafted, because evidence, set changes and stops need the chain.
Their output omits times and retries, so that tuning does not change it. One of them showed at once that the first block after a restart [got no confirms](restart-time.md) until their retry.

## The checks after 0.5.0

| Commit | Seeds | Result |
|---|---|---|
| `9b0f833e` | 1 to 100,000 | None fails |
| `4d438357` | 1 to 65,000 | Two censors get no penalty. In 30,473 [the check was wrong](replaced-tests.md#after-050); 62,543 is below |
| `54ba00fc`, with the corrected check | 1 to 100,000 | One fails, without a wrong answer: in 62,543 [a starved voter lets a censor escape](bugs/starved-voter-lets-censor-escape.md). It passes since announcers were added |

100,000 seeds take about 100 minutes of processor time. The check for censors applied in only 2 of 2,000 seeds, so a search without a failure says little about that rule.
