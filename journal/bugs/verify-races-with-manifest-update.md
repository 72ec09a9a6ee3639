# `archive verify` called an intact S3 archive invalid

**Found by** a model tester of the storage tools.

**Symptom.** About one run in some hundreds beside a running node gave "archive.json: invalid archive: unexpected EOF".

**Cause.** The size came from a HEAD request, and a later GET read that many bytes of a longer manifest.

**Fix.** Each GET must return the entity tag of the HEAD, and a whole object its size too. Otherwise a small object is read again, and a large one
counts as unreadable, not invalid.

**Cost.** None.

**Tests.** `TestObjectThatIsReplacedAfterItWasOpenedIsNotReadInPart`.
