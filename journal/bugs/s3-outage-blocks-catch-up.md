# A silent archive at its peers kept a wiped validator from catching up

**Found by** a model tester of the storage tools.

**Symptom.** The validator was still at height 0 after 45 s, although every peer had a snapshot on its disk.

**Cause.** A peer served each client from one queue, in which a request for a pruned block waited a minute for S3.

**Fix.** Requests for pruned heights have their own queue. Both share the client's rate.

**Cost.** None.

**Tests.** `TestSilentArchiveOfASourceDelaysNoOtherObject`.
