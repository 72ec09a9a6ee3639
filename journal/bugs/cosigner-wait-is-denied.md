# A signer could not wait for the other rows of its group

- **Found by** a model tester of reads.
- **Symptom.** In a ring of three firms, `WaitForEnds` gave `permission_denied` for the row between the other two.
- **Cause.** Only the owners of a row's reference and accounts could look it up. `FindEnds` also returned at the first such error.
- **Fix.** A lookup by reference admits the signer of any row of the group; a mere payee still gets its own. `FindEnds` goes on after an error.
- **Test.** `TestSignerOfAGroupLooksUpEachOfItsRows`.
