# A paid message was rejected after an account changed

**Found by.** A model tester of the gateway.

**How it showed.** The same bytes got `ACCC` and then `RJCT`.

**Cause.** A repeat was recognized only if both rows named a firm with a BIC on the ledger.

**Fix.** Package `firstuse` looks up the reference first, compares what the user stated, and gives the row the accounts of its first use. See [the design](../rerun-and-truncation.md). The gateway does so before any refusal or conflict stands.

**Cost.** One lookup for a refused or conflicting message, and none for others.

**Test.** `TestMessageIsARepeatAfterItsAgentsHaveOtherAccounts`.
