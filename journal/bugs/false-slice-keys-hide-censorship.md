# A censor hid omitted bundles by claiming that a slice held them

- **Found by** a model tester, on real processes with one faulty validator of four.
- **Symptom.** The censor signed parts that paired the hash of a real slice with the keys of the victim's bundles. Nobody offered those or complained, in six turns.
- **Cause.** Voters treated the keys of a signed part as streamed, and at the commit checked only that the block had a slice with that hash.
- **Fix.** A voter keeps each part's keys, and complains unless they equal those of the committed slice. The index of the part does not matter. In a large set the voter also suspects the firm, so that a
  censor which shows such parts to only some voters gets offers from all in its next turn.
- **Cost.** One comparison for each bundle at the commit: 1 µs for 10 bundles, and 1 to 3 ms for 5,000 in 500 slices, on an overloaded machine.
- **Test.** `TestBlockOwesTheKeysThatItsProposerClaimedForASlice`.
