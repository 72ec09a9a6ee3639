# Another firm's row let a marked row pay again

**Found by.** A model tester of the fixes of payment files.

**How it showed.** `PAID INV-1` paid again if the file also had another firm's `INV-1`.

**Cause.** The exemption for an original in the same file compared bare references.

**Fix.** It compares the reference, the accounts and the amount. All rows get the accounts of their first uses before any original is looked up.

**Cost.** Two passes over the file instead of one, with the same lookups.

**Test.** `TestOnlyTheEarlierPaymentItselfExemptsAMarkedRow`.
