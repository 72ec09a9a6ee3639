# On a slow downlink, a statement gave no entry

- **Found by** a model tester of the clients, on real processes with traffic shaping.
- **Symptom.** At 200 kbit/s, a statement of 10,000 entries and 0.94 MB timed out after 180 s and 4.5 MB.
- **Cause.** Its default page had 10,000 entries. That outlasted the hedge delays of 8, 16 and 32 s, and the copies starved each other.
- **Fix.** A statement adapts its default page as the feed does, also between the passes for one page. For both, a slow download now takes it below the initial 625 outcomes.
  The statement then took 38 s and 0.94 MB, and 110 s from a quorum of other firms.
- **Cost.** On a fast link, four smaller pages precede the first of 10,000 entries.
- **Test.** `TestDefaultPageOfAStatementFollowsTheLink`.
