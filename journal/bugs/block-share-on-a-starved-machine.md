# The attack scenarios can exceed the block share on a starved machine

**Found by** ten runs of all 13 scenarios at once, beside up to three other clusters, on four cores. `resource-exhaustion` failed once; the other 129 scenarios passed.

**Symptom.** "faulty_block_share is 0.423077, expected at most 0.396154".

**Cause.** The promise needs timely links, and about 75 validators on four cores have none. That run committed 26 heights instead of 120 and lost 7 rounds.
Turns that honest proposers lose can go to faulty ones, and the margin of 0.05 was one block.

**The attack is not the cause.** A model ran eight copies of the scenario at once on two cores, four times, half of them with attackers that sent nothing.
The check failed in 9 of those 16 runs, and in 2 of the 16 with the attack. Both kinds committed 6 to 13 heights and lost 4 to 15 rounds. Alone on the same cores, the attacked
cluster lost no round in 120 heights, and the faulty firms built exactly their 40 turns.

**A failed attempt.** Measuring the share over at least 120 heights made `transfer-censorship` fail in 1 of 6 such runs (0.383 against 0.375). An honest firm with 27% of
the power was passed over there, and its turns were shared out. Excusing honest proposers' lost turns would hide an attack that causes them, so the check is unchanged.

**Still open** at that load. With four scenarios at a time on those cores, the default of `go test`, two of two runs passed.
