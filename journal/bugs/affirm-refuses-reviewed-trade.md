# `trade affirm` refused trade ids that the poster had declared genuine

- **Found by** a model tester of the fixes of trades.
- **Symptom.** `FX-7 roll` could not be affirmed after `FX-7` with equal legs, which no release has. Nor could `16-Mar`, also in 0.5.0.
- **Cause.** The affirmation was checked like a post, although its sender neither chooses the id nor has the poster's remedies.
- **Fix.** It looks up no originals, and declares the id original. The poster's command makes both checks, and the affirmation names reviewed terms.
- **Test.** `TestChangedReferenceOfAPostIsRefused`.
