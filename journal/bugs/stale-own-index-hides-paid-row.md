# While its own node was cut off, the SDK refused a paid row

- **Found by** a model tester of the core, on real processes.
- **Symptom.** A row that had paid since the cut was `refused`, with no sign of its payment, if it was sent again in a group with a used row or had a damaged-looking reference.
- **Cause.** `routeEntries` refused on an "unused" that covered only the stale node's height.
- **Fix.** Before any refusal of an entry with an unused row, the SDK verifies a current height and checks the entry through it.
- **Cost.** Such a refusal takes a read barrier and a second check. Without a running quorum, the rows are `unknown`.
- **Test.** `TestStaleOwnIndexCausesNoRefusalOfAPaidRow`.
