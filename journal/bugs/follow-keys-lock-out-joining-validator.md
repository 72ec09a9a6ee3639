# One firm's followers kept a joining validator and an auditor off the network

**Found by** a model tester of governance, on real processes.

**Symptom.** A firm held 64 idle follower links to every validator. A joining validator and an auditor's follower stayed at height 0.

**Cause.** All keys outside the validator sets shared 64 links, first come, first served.

**Fix.** The roster and the auditors, which only a vote can extend, are listed peers and need no such link. The firms share the 64: at the limit, a firm
with fewer links takes one from the firm with most. A key that several firms list belongs to a group of its own, so a firm cannot pull another's follower into its share.

**Test.** `TestOneGroupCannotHoldEveryFollowerLink`.
