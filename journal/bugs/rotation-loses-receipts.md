# After crashes and key rotations, payments had no receipt and the payee's feed stopped

**Found by** a model tester of the operator's procedures, on real processes.

**Symptom.** After 12 kills of all nodes under load and two key rotations, the feed stopped after 896 of 6,000 credits, and a rerun left 2,048 paid rows `unknown`.

**Cause.** A kill between a commit and its confirms left the height without a certificate. One that a reader had collected later was stored only by
that reader's node, so a single lost disk lost it again.

**Fix and cost.** Every node collects and syncs every missing certificate; see [confirm-never-collected.md](confirm-never-collected.md).

**Test.** `TestConfirmCertificateLostInAPowerLossOutlivesTheRotationOfItsKeys`, which fails without that collection.
