# A pruned node stayed ready after its S3 bucket was deleted

**Found by** a model tester of the operator's tools, from reading; then reproduced in a test.

**Symptom.** The node counted archiving failures, but its pruned heights still counted as held.

**Cause.** "The bucket does not exist" was treated like an outage.

**Fix.** That answer makes the pruned heights lost, as an empty directory does, until the manifest can be read again.

**Test.** `TestPrunedHeightsAreLostWhileTheBucketDoesNotExist`.
