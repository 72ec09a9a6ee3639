# A censor escapes if a faulty relay keeps the bundle from one voter

- **Found by** simulator seed 62,543. It is fixed for small bundles, and **open** for the cases below.
- **Symptom.** Faulty firms had 33% of the power. One of them omitted a bundle that had waited 1.5 s, five of the six honest validators complained, and it kept its turns.
- **Cause.** The sixth had a faulty parent in the bundle's tree, which did not relay it. A validator leaves such a parent only once a committed block shows what it has missed. While the faulty firms abstain, a complaint needs every honest validator.
- **Fix.** Six announcers of each round send up to four of their offers, of 4 KiB together, to every validator. A voter that has offered nothing of that firm pulls, verifies and offers the bundle itself.
  It still complains only about its own offer, so an honest proposer is as safe as before. The message is that of an offer, which 0.5.0 reads too. A round without an overdue bundle sends none.

To measure the designs, a temporary build drew only runs with 1 s blocks, 7 or 10 validators and 33% censors.

| Design | Runs in which a censor escaped |
|---|---|
| Before | 5 of 6,000 |
| After a block that omits it, the entry node offers its bundle to everyone | 4 of 6,000. The next block can be due at once, and a withheld block makes the entry node count as saturated. It also costs n² messages |
| **Announcers** | **0 of 12,000,** and with the final build 1 of 8,000: a distant voter adopted the bundle too late |
| Each root relays the bundles that it offers down its own trees | Seed 62,543 still failed |
| Joining a complaint of over a third | Not built: the faulty firms and one honest voter's error would [demote an honest proposer](../demotion.md) |

- **Cost.** In `simulate-load` with two seeds each, 40 global validators without a fault sent the same messages as before. With 30% censors the broadcast channel had 3% more messages, and the p99 was 2.19 and 2.16 s against 2.16 and 2.18.
  With a quarter cut off it was 1.58 and 1.75 s against 1.54 and 1.78; with 100 regional validators and censors, 2.29 and 2.10 s against 2.24 and 2.10. A faulty announcer can take 4 KiB a round of each voter's budget for offers.
  A first version tested only for saturation, and so announced in the first three heights of an overload. `TestOverloadCostsOnlyTheExcess` then lost a round, as 12 of 24 seeds of its load do with either build.
- **Still open.** Nothing is announced above 4 KiB, in a set above 256, by a validator that is saturated or has checked for a quarter of an interval, or while a root claims slow links, because every validator may then pull from the announcer. Between distant sites an adopted offer can be too late for the first censor.
- **Tests.** `TestCensorLosesItsTurnsAlthoughOneVoterLacksTheBatch`, `TestStarvedVoterAdoptsAnAnnouncedBundle` and `TestFaultyAnnouncerGainsOnlyItsAllowanceAndNoReport`. `TestStarvedVoterReportsTheOmissionOfALargeBundle` is the expected failure.
