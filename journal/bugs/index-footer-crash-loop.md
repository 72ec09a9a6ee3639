# One flipped bit in an index table crashed every start

- **Found by** a model tester of the storage tools.
- **Symptom.** `panic: pebble/table: unknown key schema`.
- **Cause.** No checksum covers the format version in the footer, and Pebble panics if it reads as a columnar one.
- **Fix.** The file system that Pebble gets checks the version of each table that is opened, and reports another one as corruption. A format with a footer checksum is columnar, and would not cover existing tables.
- **Cost.** One more read of 12 bytes for each opened table.
- **Test.** `TestTableWithAnotherFormatVersionIsRebuilt`.
