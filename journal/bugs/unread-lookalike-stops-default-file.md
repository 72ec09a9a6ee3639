# One unread block stopped a whole file that had a row to `default`

- **Found by** a model tester of the fixes of payment files, as a regression of [the first fix for a slow archive](slow-archive-hides-default-payment.md).
- **Symptom.** In an outage of the archive, `INV-1001` to `default` kept 99 unrelated rows from paying, because `1001` was archived. Without any fault, 600 such rows never paid if each read of the archive took 30 ms.
- **Cause.** A node reads blocks for 1 s, and failed the whole lookup if one candidate for payee terms was left. The client repeated the same lookup.
- **Fix.** The node answers each query by itself. The SDK asks again only about the undecided rows, and about half as many after a round that decides none.
- **Result.** The 99 rows pay, and one is `unknown`. The 600 rows settled in 9 s, with 7,264 reads of the archive; one run.
- **Test.** `TestUnreadableBlockLeavesOnlyItsProbableDuplicateUnknown` and `TestLookupByPayeeProgressesIfAnIndexConfirmsFewLookalikesAtATime`.
