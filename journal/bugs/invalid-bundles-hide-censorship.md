# Invalid bundles that named a firm hid the omission of its real ones

- **Found by** a model tester, on real processes with one faulty validator of eleven.
- **Symptom.** Before each turn the censor sent everyone six damaged copies of an old bundle of the victim. At most four of ten voters noticed its empty blocks.
- **Cause.** A pass chose one bundle for each firm by what the unverified bytes claimed, and offered nothing if that one was invalid. Invalid bundles also spent the budget for offers.
- **Fix.** After a failed candidate the pass [continues with one candidate of every source](../censorship.md#one-rule-for-voters-and-proposers) for each firm without an offer. Only an offer spends the budget.
- **Cost.** None without a failed candidate. With one, up to seven more jobs, in which a source gets fewer than 16 invalid bundles verified.
- **Test.** `TestInvalidBundlesHideNoOmission`, with up to 500 invalid bundles and 20 sources.
