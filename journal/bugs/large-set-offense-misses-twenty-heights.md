# Silent validators with 1% of the power delayed an offense beyond 20 heights

**Found by** a model tester of forks.

**Symptom.** Among 1,000 validators, of which 995 small ones were silent, offenses that one honest validator held waited 10, 16, 17, 17 and 47 heights.

**Cause.** Gossip drew its peers by count, and the fault budget is by power. A holder pushed overdue evidence to the proposer with a probability that assumed that all validators hold it.

**Fix.** Every choice of peers, in sets of any size, alternates draws by power with draws by count. That also covers a large set's neighbours, resyncs and sweeps. The probability of a push doubles with each height, and is 1 after 9 heights in a set of 1,000.

**Not taken.** If each finder told the proposers, a proposal that all validators see would make all of them write to one node. And faulty proposers would still keep the evidence from the honest power, which the inclusion rule needs.

**Cost.** Large validators get more announcements. The tester's eight offenses now wait one height each (one run).

**Test.** `TestOffenseThatOneSmallValidatorHoldsReachesThePower`.
