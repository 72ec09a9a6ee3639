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

**No rule of the command ends it.** Take two runs in which the consumer reads the same bytes at the same times and then crashes, in one before it has processed the last line, and in the other after.
The command sees the same in both, so its next run either omits that line in the first or repeats it in the second. That also holds for a cursor after each line, for the count of bytes that a write returns,
and for a wait until the pipe is empty: each shows what was read, not what was processed. Nor is a write to a pipe atomic with one to the cursor file, if the command itself crashes.
On real processes, two consumers read 100 entries, and processed 1 and 100. Both runs exited with 0, and both next runs printed nothing. So a consumer that crashes can also lose entries,
unless it stores the cursor with them and passes `--cursor`.

**Tests.** `TestReadsAtTheEdgeOfWhatIsKnown`, `TestFeedOutputContinuesAfterACrashAtAnyByte`. One subtest of the first is expected to fail.
