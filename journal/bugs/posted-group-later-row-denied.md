# A later row of a settled posted group was refused as other content

- **Found by** a model tester of the clients, in the SDK and the Node.js example; in `SubmitBatch` by a search for the same mistake.
- **Symptom.** A row that a posted group had paid as its second got `duplicate_reference` or `refused`, with a differing field.
- **Cause.** The rows of a posted group share one reference, which leads to the first row. Only that one was compared.
  The SDK and the node compared no row of a group that settled at its post.
- **Fix.** All three compare the group's other rows too.
- **A regression,** found by a second model tester: the example read one position past the group, and threw if that outcome belonged to other firms. It now takes that refusal for the end.
- **Tests.** `TestLaterRowOfAPostedGroupIsARepeat`, and step 7 of `examples/nodejs/run.sh` for the SDK and the example; `posted-group.test.mjs` there for the regression.
