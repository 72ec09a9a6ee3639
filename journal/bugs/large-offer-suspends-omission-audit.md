# One firm's large batches hid the censorship of every other firm

- **Found by** a model tester of the omission audit, on real processes with one censor among four validators.
- **Symptom.** While a firm had a backlog of batches of 500 kB, the censor proposed 7 to 11 empty blocks in 30 to 40 s and was not demoted. 0.5.0 does the same.
- **Cause.** One bucket paid for all offers, and went into debt by its last bundle: for 16 s by one of 500 kB. Meanwhile a validator offered nothing, so no block owed anything.
- **Fix.** Bundles of up to 16 KiB have [their own bucket](../censorship.md#a-budget-for-small-offers), at the voter from protocol 5 on and at the proposer always. A bundle whose bucket is exhausted no longer is its firm's candidate.
  An offer is not due before an earlier one to the same proposer.
- **Cost.** The bound on a validator's offers doubles, to 64 KiB a second. A round without an overdue bundle still has no offer.
- **Remains.** A large offer still hides the omission of another bundle above 16 KiB (`large-offer-hides-omitted-large-bundle`), and of any bundle until the chain passes the stop for protocol 5.
- **Test.** `TestLargeOfferHidesNoOmissionOfASmallBundle` and the others in `offer_budget_test.go`.
