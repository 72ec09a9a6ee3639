# One silent firm blocked a changing list while the own node was down

- **Found by** a model tester of reads.
- **Symptom.** 5 of 8 runs of `instruction list` failed after 30 s, although honest firms with 90% of the power answered.
- **Cause.** Each node answers at its own height. The hedge delay separated the honest answers by more than a block, the pass never asked an answered node again, and it waited for the silent one. A faulty firm that answers just before the hedge delay separated them in every pass too.
- **Fix.** Once the answers of a quorum differ, the pass asks all nodes that have answered again at one time: every second while a node is pending, and once more before it would end. A node's new answer replaces its old one. This covers every read that needs a quorum.
- **Rejected.** A height in the request: nodes keep only the current lists. Asking every node after a disagreement: one liar would multiply each large read by 200. Marking the silent node down after a failed pass: the first pass takes 16 s, and a late liar is never silent.
- **Cost.** Only after a disagreement: about a second, and one further request to each answered node for each second. Honest nodes that are steadily at different heights still disagree.
- **Test.** `TestSilentOrLateFirmCannotSeparateHonestAnswers`.
