# Without a quorum, a partly paid group kept later paid rows unknown

- **Found by** a model tester of [the shortened reference check](shortened-check-repeats-first-references.md), on real processes with traffic shaping.
- **Symptom.** Only one other firm's node ran, behind an uplink of 1 Mbit/s. Of 4,000 rows, the first and the last 200 had paid, and the first two formed a group. All 200 were `unknown` after 50 s in 7 of 12 runs.
- **Cause.** The receipt of the group's first row ended the check, but decided no entry. The next check started at the same references.
- **Fix.** A further check of the same rows continues after the previous lookup. Once an entry has left, it starts at the first reference, as before.
  All 200 settled in 12 of 12 runs, within 17 to 31 s; without the fix, none did in two runs.
- **Cost.** 16 bytes for each pending row, and a wasted small lookup when the quorum returns.
- **Test.** `TestRepeatedReferenceCheckContinuesAfterAPartlyPaidGroup`.
