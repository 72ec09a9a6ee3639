# A follower of a successor chain lacked the reference files

**Found by** a model tester of the runbooks, from reading.

**Symptom.** `follower init` copied the genesis without the `FIRM.references` files beside it, so the follower could not check those firms' references. The backup list omitted them too.

**Cause.** Only `founding assemble` copied them.

**Fix.** `follower init` checks and copies them in the same way, and names each missing one. The runbook lists them.

**Cost.** None.

**Test.** `TestRunbookLoseMoreThanAThirdForGood`.
