# An S3 response without a length made an intact object invalid

**Found by** a model tester of the decoders, by reading; a stub server then showed that the object opens.

**Cause.** The S3 library reports the size -1, which `io.NewSectionReader` takes for 2^63-1. The object's trailer would then be sought there.

**Fix.** Such a response is an error of the storage, as an outage is.

**Test.** `TestObjectWithoutASizeIsUnreadable`.
