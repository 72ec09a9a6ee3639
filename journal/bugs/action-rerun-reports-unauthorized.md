# The rerun of an action that took effect said `unauthorized`

- **Found by** a model tester of earlier leads.
- **Symptom.** After a handover of the admin role, rerunning it or an earlier mint printed `unauthorized` and exited with 1.
- **Cause.** The command printed the preview's `unauthorized` before any lookup of the reference.
- **Fix.** The reference decides first, with a check through the preview's height. If the key may not read, the error says that earlier runs are unknown.
- **Cost.** None.
- **Test.** `TestDryRunAndRerunReportWhatTheReferenceDecides`.
