# Waiting rows on many accounts slowed every restart

**Found by.** A model tester of the settlement functions.

**How it showed.** With one waiting row on each of 200,000 accounts, a restart that replayed 180 empty blocks took 15 to 19 s instead of 2.

**Cause.** The replay did not know which accounts a block had credited, so each closing step examined every account with a queue.

**Fix.** The replay collects the changed accounts that have a queue, and adds them to those that earlier blocks left unchecked. The same restart took 2.2 s, in one run.

**Cost.** One flag test for each replayed amount.

**Test.** `TestReplayOfAnEmptyBlockLoadsNoAccountOfEachQueue`.
