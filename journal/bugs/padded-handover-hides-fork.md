# Behind 65 epoch proofs, a handover or amnesia hid a fork

- **Found by** a model tester of forks, on real processes. Release 0.5.0 reported the same files.
- **Symptom.** `evidence submit` of two conflicting commits of 83 kB got `node_behind` from every node, and raised no alarm.
- **Cause.** [Beyond 64 proofs or 8 sets](padded-fork-proofs-give-no-evidence.md), a node took only the files' statements, as votes under its latest set. Those do not verify under a changed set, and amnesia names nobody.
- **Fix.** Unless those votes show the fork, the node follows the whole lists of two or more files, or of an evidence file. One call does so at a time, so the API's other slot stays free.
- **Not taken.** A higher limit: the forger chooses the length.
- **Cost.** By the earlier estimate, a request of 8 MiB takes about 10 s, and more with a handover in each proof of a large set. Only a quorum can sign one. A second such call meanwhile gets the former error.
  If such evidence exceeds a request, the SDK fails with the verdict, and `zuvaro verify` prints it.
- **Test.** `TestForkBehindManyEpochProofsIsProvenIfItsVotesShowNone`.
