# The verifier page showed green results for bad or disputed files

**Found by.** A model tester, in Chromium.

**How it showed.** Two files that resembled a trust anchor vanished from a folder, which was then "All 200 files are valid". A receipt of a
fork was green when expanded, and counted as settled. The reason for two confirms spoke of different contexts beside equal hashes, and
repeated spaces of a reference collapsed.

**Cause.** A file that failed as an anchor got only a notice, and a file's own verdict was shown without the report.

**Fix.** Such a file is checked as a proof if there are other proofs. A valid file of a fork is shown as disputed and left out of the
totals. The reason explains the value of a confirm, in Go too, and values keep their spaces.

**Cost.** None.

**Test.** `web/test/verifier-page.test.ts`.
