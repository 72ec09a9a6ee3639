# A writer that kept its log did not repair a lost segment

**Found by** a model tester of storage.

**Symptom.** A pruned node of the same firm could not serve those heights and stayed unready, while the writer had every block and raised nothing.

**Cause.** A reader reported damage by requesting the block from the writer, which served it from its log. The writer listed the segments only up to its own pruned height.

**Fix.** A reader [names the damaged object](../archive-object-list.md) to the writer, which checks it as its scrub would. Every node lists the segments up to the last archived height.

**Cost.** A node that prunes nothing also lists the segments at its start, and a writer at each pass.

**Test.** `TestWriterThatKeepsItsLogRepairsWhatAReaderReports` and `TestWriterThatKeepsItsLogListsItsSegmentsAtAStart`.
