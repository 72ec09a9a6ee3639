# An affirmation that lost a race reported a failure for a settled trade

**Found by.** A model tester of the gateway and the settlement functions.

**How it showed.** Both firms affirmed within one block. One got `not_permitted` and exit status 1.

**Cause.** The command skipped the lookup of a trade whose affirmation had failed.

**Fix.** If the affirmation may have lost to another, the firm's use of the trade id decides the status. The script that first showed it now passes the reviewed ids, and ends its files with an empty line.

**Cost.** One lookup after such a failure.

**Test.** `TestCrossedAffirmationsBothReportTheSettlement`.
