# The SDK's cross-check missed a fork whose other branch had stalled

**Found by.** A model tester of the clients.

**How it showed.** A firm's own node stalled on one branch while the other endpoints went on. A later run paid a row again on the other
branch, and reported no fork.

**Cause.** The stalled node's latest commit was compared only with cached blocks, and a new client has none of that height.

**Fix.** For a witness that is two or more heights behind, the client fetches that height from two random endpoints that have its latest
block.

**Cost.** Four more requests for each such witness in each cross-check.

**Test.** `TestCrossCheckFindsAForkWhoseOtherBranchHasStalled`.
