# Validators that moved in one epoch never linked

**Found by** a model tester of the runbooks, on real processes and without a fault.

**Symptom.** Three of four validators were moved, one at a time. The third never passed its fence, and no firm could pay.

**Cause.** Nodes dialed the addresses of the validator sets, which change only at a cutoff. Two moved validators each dialed the other's old address.

**Fix.** A node dials the roster's address of a node key, unless its light client knows a later set than its state.

**Cost.** An address that is registered before the move is also dialed at once. That validator still dials its peers.

**Test.** `TestValidatorsThatMovedInOneEpochLink`.
