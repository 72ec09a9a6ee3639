# A schedule that proposers cannot steer

**Problem.** The latest participation data decided who was absent, and its proposer chose it. By omitting each candidate
until its own firm was drawn, each of the four largest benchmark firms (5 to 11% of the power) built 99.98% of 86,400
blocks. In the same model they now build their share of the power, to within 0.0001.

## Who is absent

The options were decided by reasoning; only the chosen one was built.

| Option | Result |
|---|---|
| Pass over nobody | Rejected: every turn of a stopped validator costs a round, and it stays a relay |
| Absent if unlisted in the shortest suffix whose builders' firms hold over half | Rejected alone. With short blocks, distant confirms arrive after the cut. A backdated parent has the same effect on the next honest block, and the draw makes the same firms follow a faulty one each time |
| The same, with late confirms as further aggregates | Rejected: a pairing for each, recent confirm statements in the state, and the confirms would still have to reach a later proposer |
| The proposer lists whom it heard, unsigned | Rejected: faulty proposers keep stopped validators in the schedule |
| Each firm's latest unsigned report is a vote, which a signed confirm refutes | Chosen. A lie counts only as one firm's vote, in either direction. It costs one bitmap a block and one 9-byte message a validator and height |

**The threshold** is 40%. Faulty firms hold under 1/3. With almost a third stopped, and a third of the rest faulty, honest firms
hold just over 4/9, so they could not reach a half.

**Announcements.** Late confirms alone do not suffice: a small validator is rarely a collector, so what it knows is old. With 20
simulated validators and 100 ms blocks, honest proposers then reported validators that were 250 ms away. A proposer that was
not the addressee, or had under 750 ms, leaves its firm's earlier report in place.

**Cost.** On the benchmark set, a stopped tenth of the validators is absent 9 to 17 blocks (median 11) after the first
report; one block sufficed before. A validator that lags by at most four 1 s blocks is no longer passed over. Measured with 40
processes on one busy 32-core machine, 5,000 transfers a second for 40 s, and 4 validators with 14.8% of the power failing after 10 s:

| Fault | p99 of 0.2.0, ms | p99 with reports, ms |
|---|---|---|
| Killed | 1,102, 1,079, 1,074 | 1,099, 1,081, 1,082 |
| Paused | 1,113, 1,075, 1,081 | 1,102, 1,087, 1,085 |

## The redraw

A rejected draw added a constant to its point. That is a rotation, so all turns of an absent firm went to one other arc: with
ten adjacent firms absent, a run of other firms was 0.198 off its share. The redraw now multiplies the point, which leaves under 0.03.

## A withheld parent

Wrong guess: with absence fixed, and timers that backdating cannot shorten, the share is bounded. The simulator's adversary
committed its block with a quorum that lacked the next proposer. That one needed over 650 ms to find out and catch up, lost its
round, and 30% of the power built 54% of the blocks. It also asked only the three peers that were ahead last, which faulty ones could always be.

| Change | Reason |
|---|---|
| The next proposer asks every peer that is ahead, at once if it has no proposal | The confirms that it collects are the first sign |
| Other nodes ask three peers at a time, oldest message first | Faulty peers cannot hide honest ones, and the traffic stays bounded |
| Peers serve the parent's manifest | Catch-up waits before it starts, and consensus does not |
| A peer that was asked extends its timer | With 30% abstaining, 4% that time out end the round. The extension counts from the peer's entry into the height, so at 1 s blocks a proposer that lies gains nothing |
| A proposer cuts at most an interval after it first saw the parent | After a parent from the future it would wait an interval from its late entry. Wrong guess: extend the timers by that interval, which let two faulty proposers in a row stall for 3.4 s |

Honest proposers then lost no round, with one-way delays of 50 and 100 ms. The withheld blocks were empty; a large one must
also be pulled and executed within the extension.

The adversary then withheld a slice, or the certificates of two heights in a row. Its victims lagged by 1.3 to 1.5 s, so that an honest firm
reported them, or they lost a later turn. Catch-up had waited 1 s for consensus whenever the node had a proposal; it now waits only if the node has
all parts and the commit certificate. A victim that heard only from faulty peers did not know that it was behind, so the reporter
now asks the silent validators. The table above was measured before these two changes.
