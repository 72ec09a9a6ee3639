# A successor chain repeated its predecessor's cursors and entry references

- **Found by** a model tester of the gateway.
- **Symptom.** A stored cursor skipped all 20 new credits, and from a new cursor each had the `NtryRef` of a booked entry.
- **Cause.** Both were a bare position, and a successor starts again at height 1.
- **Fix.** Every cursor starts with 8 digits of the chain id, and another chain's is refused. `NtryRef` and an entry's JSON `position` have that prefix on a successor that is founded in protocol 5, which also refuses bare cursors. So do the cursors that `zuvaro feed` prints and takes there. Existing chains keep their references, because a changed one would be booked again, and accept the bare cursors that back offices have stored.
- **Test.** `TestCursorAndEntriesOfASuccessorDifferFromItsPredecessors`, `TestSuccessorReportsOnlyWhatItKnowsOfItsPredecessor`.
