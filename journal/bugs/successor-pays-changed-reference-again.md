# A changed reference paid again on a successor chain

**Found by.** A model tester of the fixes of payment files.

**How it showed.** `PAID INV-1`, `12,345`, and `777` to a changed default account settled again after the predecessor had paid `INV-1`, `12345` and `000777`.

**Cause.** Originals were looked up only in the nodes' index of the current chain.

**Fix.** They are also looked up in the reference file, with the row's terms. That file has only a hash of the terms, and a client cannot list the payee's accounts; the first attempt expected them in the genesis, which has none. So a row to `default` is refused if a common spelling of its reference or of an original has settled there with any terms, unless the file has that reference too.

**Cost.** On a successor, such a row that is a further payment must state its credit account, and each row to `default` costs up to about 60 local searches for each text. Not timed. An uncommon spelling under a changed default is not found, nor an original in a file that 0.2.0 exported without its lookalike file.

**Test.** `TestSuccessorRefusesChangedReferencesOfItsPredecessor`.
