# Two checks passed without covering their subject

**Found by** a model's reading of [the work that did not ship](../refused-work.md). Both are fixed.

## The upgrade check

- **Symptom and cause.** Without the commit of an earlier release, `.ci/upgrade.sh` tested nothing and exited with 0.
- **Fix.** It exits with 1, except under `.ci/run`.
- **Later fix.** `.ci/run` at first listed the skip and passed, in case a CI checkout lacked the history. It now fails too.
- **Test.** `TestUpgradeCheckFailsWithoutTheGitHistory`.

## Unanswered reads

- **Symptom and cause.** The black-box checker only counted the failed reads of target firms, so a run passed even if all failed.
- **First fix.** Such a run broke `complete_record`, but any smaller share passed. One run of `client-faults` with five validators had 88 failed reads, beside 753 answered balance reads and lookups.
  Of the 88, 51 were refused for a key that the firm did not have at the node's height, 17 for a skewed clock, and 20 ended with their client or the run.
  The scenario's own rotations and faults thus decide the share, so no threshold fits. Failing each read outside a declared fault would depend on a timeout, and the faults leave almost no gap.
- **Fix.** Reads are treated as rows are: after the load, each failed one is repeated with the same arguments, while the faulty firm still lies. One that stays unanswered breaks `complete_record`.
- **Later fix.** That passed a read which a faulty firm only delays, or fails at random. A scenario now ends with a span without faults, in which every read has one attempt and 15 s, or breaks `available_reads`.
  For a while the limit was 30 s, because one read took 11.4 s with four clusters on two cores, and the SDK may replace a second silent node only after 16 s. No run had exceeded 15 s, so a model reviewer had it restored.
  So have the repeats, and three further reads of each kind, through new clients that do not yet distrust the faulty firm. The span found [a bug](last-refusal-chooses-the-error.md). The overload test has none, because its overload never ends.
- **Test.** `TestEveryDoctoredRecordIsCaught`, and `scenario client-faults`.
