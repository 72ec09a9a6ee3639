# A damaged sector in a reference file paid old payments again

- **Found by** a model tester of the operator's tools.
- **Symptom.** On a successor chain, one zeroed sector of `FIRM.references` let 11 of 40 payments of the predecessor settle again, without an alarm. A read error would have ended the process with SIGBUS.
- **Cause.** A file of 64 MiB or more is mapped. It was hashed once at the start, and every later search read pages from the disk unchecked. `.lookalikes` files and the export's merge did the same.
- **Fix.** The pass that hashes a file also takes a CRC-32C of every 128 entries, from the same private copy, and keeps those in memory. A search still reads the mapping, and then checks a copy of the pages with the two entries around its result. The authenticated entries ascend, so those two decide. Every access to the mapping turns a fault into an error. After the first failure the file counts as missing until a restart: a client's rows are `unknown`, and a node attests no row of that firm and fails `/readyz`. The node scrubs the files every six hours.
- **Rejected.** Checksums in the file: the genesis fixes its bytes, so stored files would stay unprotected. Checking each page that the search visits: about 20 pages instead of one. Failing only the rows that touch the damage: no alarm would last.
- **Cost.** Memory of 0.1% of the file. An unused row takes 1.7 to 2.0 µs instead of 0.9 µs with 1,000 references, and 5.2 to 5.9 µs instead of 2.8 to 3.4 µs with a million (`BenchmarkCheckUnused`, three alternating runs on a shared machine). No format changes.
- **Case.** It was adapted to move only the reference file to the faulty disk, because a validator no longer votes at once from a copied home.
- **Test.** `TestDamageAfterDecodeGivesNoWrongAnswer`, `TestUnreadablePageIsAnError`, `TestDamagedFileIsNotCopiedToASuccessor`, `TestDamagedReferenceFileMakesAnswersIncomplete`, `TestDamagedReferenceFileMakesRowsUnknown`.
