# A successor paid a row to `default` again under an ordinary lookalike

- **Found by** a model tester of successor chains.
- **Symptom.** `Müller-7` was paid to a default account, which then changed. On the successor, `Muller-7` paid again.
- **Cause.** The reference file had a lookalike only under its accounts. For other accounts, only [a list of spellings](successor-pays-changed-reference-again.md) was tried.
- **Fix.** The export also writes the keys of the payee terms of each settled row that names its payee.
- **Cost.** 29 more bytes for such a row. A file that 0.5.0 exported is fixed by its genesis, and stays without them.
- **Test.** `TestSuccessorRefusesChangedReferencesOfItsPredecessor`.
