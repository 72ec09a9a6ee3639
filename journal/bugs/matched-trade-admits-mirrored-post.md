# The legs of a matched trade could be posted again

**Found by.** A model tester of the settlement functions.

**How it showed.** Two firms matched a trade that waited for funds. One posted the same legs without a trade id, the other approved, and they settled twice.

**Cause.** The index of legs omitted matched trades. A side that matched or affirmed also skipped the check, so the opposite order worked too.

**Fix.** From protocol 5 on, a matched trade refuses a post without a trade id by either firm, and a match or an affirmation is refused while the other firm has such a post open.

**Other attempts and limits.** A pair that is already open at the upgrade stays open: the post still needs the other firm's approval, and may be a second, real payment.

**Cost.** One index entry for each matched trade.

**Test.** `TestLegsOfAMatchedTradeAreNotPostedAgain`, `TestTradeIsNotJoinedBesideAPostOfItsLegs`.
