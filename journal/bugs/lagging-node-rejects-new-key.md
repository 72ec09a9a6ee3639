# A lagging node rejected a key that was newer than its height

**Found by** a model tester of the API.

**Symptom.** A settled batch got `UNAUTHORIZED_SIGNER`, and reads got `PERMISSION_DENIED`.

**Cause.** Keys and firm names were refused from the node's state, without asking whether that is current.

**Fix.** Such a refusal needs the read barrier first, and is judged again on the state after it. Without the barrier the answer is `NODE_BEHIND`.

**Cost.** A call with a wrong key takes one barrier, and during a stall it gets `NODE_BEHIND` after 3 s.

**Test.** `TestLaggingNodeRefusesNoSignerOrFirmThatItMayNotKnowYet`, `TestLaggingNodeJudgesAReadOnTheStateOfItsAnswer`.
