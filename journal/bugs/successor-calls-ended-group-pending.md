# A successor called an ended group of its predecessor pending

- **Found by** a model tester, as a lead; then reproduced on real processes with an export by 0.3.0.
- **Symptom.** A row with the reference of a group that had expired, or that the export had dropped, was refused with "the status pending on an earlier chain", as if it could still pay.
- **Cause.** An expiry had no outcome before protocol 3, so 0.3.0 exported the status of the post. The genesis fixes that file, and the refusal printed its status.
- **Fix.** That export replaced the status of every group that had settled or been withdrawn, and no group continues on a successor. So the refusal now says that the group expired
  or ended with that chain, and moved no money. No file changes, and there is no cost.
- **Not chosen.** Taking `expired` from the lookalike file would not cover a dropped group, or files written with `--allow-missing`.
- **Test.** `TestGroupOfAnEarlierChainIsNeverCalledPending`.
