# Four wrong answers that the documents had described

**Found by** a model tester of the clients, on real processes. None moves money on the chain. **Partly open.**

| Symptom | Cause | State |
|---|---|---|
| An account had the balance 0 before it was opened | The node undid entries, and does not know the opening height | Fixed: without a balance or an entry at that height, it replays the state. Such a query now costs as much as a past proof |
| After a crash, `feed --cursor-file` printed a page again | The cursor is saved after the page | Fixed for a file: the next run reads the file's end, drops the lines that it has, and completes a torn one. Open for a pipe |
| Two clients that sent one row at once both had `IsRepeat` unset | Both sign identical bytes | [Fixed in protocol 3](overlapping-submissions-both-first.md) |
| The only receipt of an expired group says `pending` | Expiry is computed on read, and writes no outcome | [Fixed in protocol 3](expired-group-has-no-receipt.md) |

**The pipe.** The command cannot learn how much a killed consumer had processed, so saving the cursor before a write loses entries, and after it repeats them.
No order is exact; the consumer must keep the cursor.

**Tests.** `TestReadsAtTheEdgeOfWhatIsKnown`, `TestFeedOutputContinuesAfterACrashAtAnyByte`. One subtest of the first is expected to fail.
