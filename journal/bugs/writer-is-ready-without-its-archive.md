# The writer stayed ready for a whole segment after its archive was lost

- **Found by** a model tester of the runbooks, on real processes.
- **Symptom.** A pruned writer passed `/readyz` for up to 1,000 heights over an empty archive, so the runbook's last step passed at once.
- **Cause.** Only the nodes that read the archive polled its manifest. The writer made no request between two segments.
- **Fix.** Every node reads the manifest once a minute.
- **Cost.** One small read a minute.
- **Test.** `TestIdleWriterNoticesALostArchiveWithinThePollInterval`.
