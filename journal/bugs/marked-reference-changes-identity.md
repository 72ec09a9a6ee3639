# Wider tests for damage changed the identity of marked references

**Found by** a model tester of the fix in [damaged-reference-other-locale.md](damaged-reference-other-locale.md), before its release.

**Symptom.** A paid `'2027/01/05` was `refused` in a rerun, and paid again with another amount. A dry run also accepted an action whose date-like reference the run refused.

**Cause.** The file reader dropped the apostrophe exactly if the rest looked damaged, so the heuristic was part of a row's identity. The dry run ended before the test for damage.

**Fix.** The forms that lose their apostrophe are frozen at those of 0.3.0; newer forms keep it. The SDK reports a row that differs from its first use only by that mark
as a repeat, so a row that was paid before it needed the mark can be marked and rerun. The dry run tests for damage too.

**Tests.** `TestMarkedReferenceKeepsItsIdentity`, `TestReadsAtTheEdgeOfWhatIsKnown`.
