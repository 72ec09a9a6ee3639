# A settled trade exited with 1 if the key could not read one leg

**Found by.** A model tester of the fixes of payment files.

**How it showed.** `trade post --out` of the second side waited for its timeout and failed, in every rerun, with a leg between the counterparty's accounts or a key without the read role. No release has this.

**Cause.** The legs were read by position, and a refusal was retried and then counted as a failure.

**Fix.** The bulk read makes one pass. A trade with an unproved leg is then looked up by its reference, which returns the legs that the key may read. The other rows keep the receipt of the trade. The script that first showed it was adapted: each trade has its own results file, because `--out` no longer replaces another file's.

**Cost.** One lookup for each trade that shared a request with an unreadable leg. Not timed.

**Test.** `TestSecondSideGetsALegBetweenTheFirstSidesAccounts`, which expects that leg since [nodes serve it](counterparty-cannot-read-every-leg.md).
