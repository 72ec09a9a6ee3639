# A stale signer mark waived the flags of `recreate-signer-record`

- **Found by** a model tester of the runbooks, on real processes.
- **Symptom.** During the upgrade, three of four validators lost `data/`. The command needed no flag and continued 11 heights below a receipt. The payment was lost, and the three were named.
- **Cause.** The new release wrote a mark in the second before it started 0.4.0, which never advances it. The command took any mark as proof that nothing was signed above it.
- **Fix.** A mark only refuses. The command always needs `--agreed-height` and `--accept-double-signing-risk`. Ignoring marks below the stop would have left those under an unmounted disk, at an earlier path or in a disk image. The command also takes `--set` now, without which it could not find the keys and the mark of the Kubernetes manifest.
- **Cost.** Operators with intact marks must agree on a height too.
- **Test.** `TestOperatorsResumeAChainThatLostItsSignerRecords`, which asserted the waiver before.
