# A faulty firm got honest firms demoted by revoking and restoring a key

- **Found by** a model tester, on real processes with one faulty validator of seven.
- **Symptom.** The faulty validator showed the others a payment of its second key, revoked that key in its own block, and restored it in the next. The honest proposer of that block was demoted, each time.
- **Cause.** A voter ran `CheckBundle` when it offered the bundle and after the commit, but never in the state before the block, which is the only one that the proposer uses.
- **Fix.** A voter checks its offers again when it enters a round; see [the rule](../censorship.md#one-rule-for-voters-and-proposers). Reading found four more differences between the two sides:

| Difference | Now |
|---|---|
| A proposer that was a height behind the voter dropped an offer that its own state refused | It checks that offer again in the next height |
| The proposer dropped an offered bundle by its age | It keeps the bundle while the offer lasts |
| A voter required a bundle that exceeded `max_block_work` | It does not, if the executed bundles leave no space. Copies and committed batches still excuse nothing |
| The marker block of protocol 4 has no bundle | It is not judged. This has no test |

- **Cost.** One `CheckBundle` for each offered bundle, proposer and round. An ordinary round has no offer.
- **Tests.** `TestBlockOwesNoBundleThatWasInadmissibleBeforeIt`, `TestProposerHonorsAnOfferOfAValidatorThatIsAHeightAhead`, `TestOfferedBundleExpiresOnlyAfterItsOffer`, `TestBlockOwesNoBundleThatExceedsMaxBlockWork`.
