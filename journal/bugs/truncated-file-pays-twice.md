# A truncated payment file was paid, and the complete one paid its last row again

**Found by** a model tester of payment files, on real processes. **Fixed in part.**

**Symptom.** A partial copy ended in `5000.00,USD,INV-10`, before its memo cell. It paid, and the complete file then paid `INV-1005`. Both runs exited with 0.

**Cause.** The reader accepted missing cells and a missing last line end, also together. It accepted NUL bytes in a memo, so a preallocated copy lost its other rows.

**Fix.** A last row with fewer cells than the header and no line end is refused, and so is any NUL byte. Account and validator files share the reader.

**Cost.** A complete file of that shape needs a line end.

**Test.** `TestFileThatEndsInsideARowIsRefused`.

## Still open

A file that ends inside its last cell has the bytes of a complete file without a last line end, which RFC 4180 allows: `truncated-last-cell-is-paid`, in `TestFileThatEndsInsideItsLastCellIsRefused`.
Refusing every such file was built and dropped, because it refuses complete files that 0.3.0 accepts, among them one of `TestSavedVariantsGiveTheCleanResult`.
A file that ends between two rows is a complete file under any rule. Its rerun is exact, unless the cut divides a group.
