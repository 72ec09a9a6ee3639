# A house's cycles used a member's share of the closing step

**Found by.** A model tester of the settlement functions.

**How it showed.** A house left 60,000 small cycles open on one empty account of a member, which revoked the mandate. The member's only waiting row was never offset, and a
funded one on another account settled five blocks late, or expired.

**Cause.** A cycle was queued under the firm of the short account. Offsetting counted each against that firm's candidates, and the release charged it each cycle that it deferred.

**Fix.** From protocol 5 on, cycles have their own index, keyed by house and account. Offsetting does not read it. The release skips all cycles of a house whose budget is used,
and charges a deferred one to the house. The same mistake was in the new review, which now lists an instruction only for the firms that have approved it.

**Cost.** Finding the head of a queue takes one more lookup for each house with a queued cycle. The first block of protocol 5 scans the open instructions once.

**Test.** `TestCyclesOfAHouseUseNoShareOfItsMember`.
