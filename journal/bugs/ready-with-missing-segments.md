# A node was ready while its archive lacked most pruned segments

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** The archive kept `archive.json` and lost 15 pruned segments, as after an incomplete copy. `/readyz` and `zuvaro status` passed after the start, and again
  after a read had repaired one segment.
- **Cause.** The archiver listed the segments only for a rebuilt or outdated manifest. Otherwise it knew only of the segment that it was repairing.
- **Fix.** It also lists them whenever it loads the manifest, finds a segment newly missing, or starts a scrub pass. The same node was then ready with none missing.
- **Cost.** One listing at each of those times. A failed one is logged, and does not stop archiving.
- **Second cause.** The node was also [ready while its archive did not answer](ready-before-archive-answers.md).
- **Limit.** A listing does not show a segment with wrong content.
- **Test.** `TestEveryMissingSegmentIsLostBeforeTheFirstIsRepaired`.
