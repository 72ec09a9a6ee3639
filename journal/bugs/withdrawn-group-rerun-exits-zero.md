# `group post` exited with 0 for a pending or withdrawn group

**Found by.** A model tester of the gateway and the settlement functions.

**How it showed.** A rerun after the other firm withdrew printed `withdrawn` and exited with 0.

**Cause.** The command was not treated as a post, so any accepted status of an action counted as success.

**Fix.** It has the exit statuses of `instruction post`: 0 if settled, 3 if pending, and otherwise 1.

**Cost.** Scripts must accept 3.

**Test.** `TestGroupPostExitsWithZeroOnlyOnceItHasSettled`.
