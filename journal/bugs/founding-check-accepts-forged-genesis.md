# `founding check` accepted a genesis that no founder signed

- **Found by** a model tester of earlier leads.
- **Symptom.** With the real charter, it printed "All 2 founders confirmed" for a genesis in which a forger held the founders' keys.
- **Cause.** It took the admin keys from the genesis under test, and only the founders' names from the charter.
- **Fix.** The keys come from a successor's charter or from `--admin-key`. The genesis must equal the charter except for what registrations supply.
- **Cost.** The check of a first chain needs each founder's key. Printing the keys for a manual comparison was rejected: the exit status would still be wrong.
- **Test.** `TestCheckTakesNoKeyFromTheGenesis`, `TestCheckComparesTheGenesisWithTheCharter`.
