# An original mark of 0.5.0 was taken for a copy after a stall

- **Found by** a model tester of this round's fixes.
- **Symptom.** Validators of 0.5.0 that were restarted during a stall and then upgraded started as on an empty disk, and the chain did not resume. No release has this.
- **Cause.** The [rule for slow copies](slowly-copied-old-mark-passes.md) took every file that was born late for a copy. 0.5.0 replaces the file at the first signature after each start. That fix listed this as a cost, and missed that a whole quorum shares it.
- **Fix.** A file whose slots have one height is a copy only if its lock file, which no release replaces, was born late too. Exempting all such files, as the tester suggested, would pass every copy of a mark with one height.
- **Cost.** Such a file that is copied alone beside its old lock file passes. An original that was born late and then marked exactly one more height, whose parent was proposed before the restart, still counts as a copy. Both are from reading.
- **Test.** `TestMarkOfRelease050ThatWasReplacedDuringAStallIsTheOriginal`.
