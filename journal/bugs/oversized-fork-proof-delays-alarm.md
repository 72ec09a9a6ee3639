# Padding beyond the size of a request delayed the fork alarm

- **Found by** reading, during [the fix for padded proofs](padded-fork-proofs-give-no-evidence.md).
- **Symptom.** Two conflicting commits above a node's tip, each behind over 6 MiB of epoch proofs, convicted their signers at once. The alarm waited for the first forged cutoff.
- **Cause.** The SDK can send such evidence only without its epoch proofs, and the alarm required them, because they show that the signers are the set of that height.
- **Fix.** Above the heights whose sets are fixed, the latest set stands in. Two of its quorums that contradict each other name over a third of it, which no run within the fault budget produces.
  Every node that verifies the evidence raises the alarm, not only the one that was shown it. The background queue that followed long lists, for up to 16 MiB and several seconds, is deleted.
- **Not taken.** Sending the list in parts leaves its length, and the time to check it, to the forger.
- **Cost.** The stored file names the culprits, but an outsider's verdict on it has no `is_fork`. `founding export --fork-proof` needs the evidence of the two original proofs.
- **Test.** `TestTrimmedEvidenceOfAForkRaisesTheForkAlarm`, `TestConflictOfLessThanAQuorumAboveTheFixedSetsRaisesNoForkAlarm`.
