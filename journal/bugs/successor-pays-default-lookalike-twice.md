# A successor paid a row to `default` again under an ordinary lookalike

- **Found by** a model tester of successor chains.
- **Symptom.** `Müller-7` was paid to a default account, which then changed. On the successor, `Muller-7` paid again.
- **Cause.** The reference file had a lookalike only under its accounts. For other accounts, only [a list of spellings](successor-pays-changed-reference-again.md) was tried.
- **Fix.** The export also writes the keys of the payee terms of each settled transfer. A first version wrote them only for a row with `credit_firm`, and a model tester paid `Müller-7` to a stated account twice; they now name the account's owner.
- **Cost.** 29 more bytes for each, which is half as much again, and a map of all accounts in the export. A file that 0.5.0 exported is fixed by its genesis, and stays without them.
- **Test.** `TestSuccessorRefusesChangedReferencesOfItsPredecessor`.
