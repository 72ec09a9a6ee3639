# A repeated draft read as waiting after it had settled

- **Found by** a model tester of the SDK.
- **Symptom.** `SubmitDraft` returned `waiting` with `IsRepeat` for a group whose money had moved.
- **Cause.** A draft skips the reference check, which is where repeats get their ends, and a node answers a known batch with its first outcomes.
- **Fix.** `SubmitDraft` looks up the ends of an open repeat, for groups and actions alike. A row whose end it cannot learn is `unknown`, as in a rerun.
- **Cost.** One lookup for an open repeat. A client without any key of the draft's parties gets `unknown` for one.
- **Test.** `TestRepeatedDraftHasTheStatusOfItsEnd`.
