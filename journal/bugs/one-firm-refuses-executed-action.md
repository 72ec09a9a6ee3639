# One firm got the rerun of a settled action refused

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** With the own node down, one lying index made the rerun of a mint or a post `refused`.
- **Cause.** Any receipt with the reference proved one node's claim, but an action shares its reference with its effects, and a group's rows share theirs.
- **Fix.** Such a receipt only rules out "unused". The position needs a quorum, so without one the row is `unknown`.
- **Test.** `TestOneFirmCannotRefuseAnActionWithTheReceiptOfItsEffect`.
