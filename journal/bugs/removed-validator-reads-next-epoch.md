# A removed validator read every transfer for a further epoch

- **Found by** a model tester of governance, on real processes.
- **Symptom.** With epochs of 100 heights, a validator that left after height 100 followed the chain to 199. With the defaults that is a day.
- **Cause.** The previous epoch's set stayed in the peer list for the whole epoch, although it only owes the confirms of its last height.
- **Fix.** It stays for 20 heights. That is no time limit, so a chain that stalls at the boundary keeps those links. Afterwards it is a former validator, which can only supply missing blocks.
- **Cost.** A confirm certificate that is still missing then, and needs those validators, is replaced by [the next commit](last-block-of-a-set-never-confirmed.md).
- **Test.** `TestRemovedValidatorReceivesNoBlockSoonAfterItHasLeftTheSet`.
