# Receipts above a proven fork counted as settled

- **Symptom.** With 11 receipts from two branches, both verifiers reported the fork and still summed 5 as settled. The page counted each conflicting height as a fork.
- **Cause.** A receipt was disputed only if one of its own certificates was contradicted, which needs a file of the other branch at a nearby height.
- **Fix.** One number, `disputed_height`, replaces the certificate list of each outcome. Everything from there on is disputed, failures too.
  The lowest conflicting height is not enough: two contexts of height h disagree about block h - 1 or its results, so they dispute h - 1.
- **Limit.** The fork can start below the lowest height that the files show. A checkpoint's history decides each receipt.
- **Tests.** The audit vectors and the page's tests.
