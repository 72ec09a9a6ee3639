# The rerun of a post of 0.2.0 exited with 0 for an expired group

- **Found by** a model tester, as a lead; then reproduced on real processes, on a chain of 0.2.0 that was upgraded to protocols 2 and 3.
- **Symptom.** The rerun said `applied`, while `transfer get` proved `expired`. The rerun of a later post says `expired` and exits with 1.
- **Cause.** The SDK followed a repeated post to its group's end only if the post's status was `pending`. Protocol 1 gave every post `settled`.
- **Fix.** It also follows a post of protocol 1, so the rerun says `expired` or `settled` once the group's rows have outcomes.
- **Limit.** A group without such rows still gives `applied`, which is true of the post, and a note that points to `group list --all`: one that is pending,
  that was withdrawn in protocol 1, or that has expired on a chain that is still in protocol 2.
- **Cost.** One more read for such a rerun.
- **Test.** `TestRepeatedPostOfProtocol1HasTheStatusOfItsGroup`.
