# One offense was forfeited twice

- **Found by** a model tester of the bond fixes.
- **Symptom.** The firms signed a forfeiture, then enacted a smaller one instead. After the next offense, the first one paid too.
- **Cause.** The state did not record which offense count was resolved.
- **Fix.** Protocol 3 stores that count for each firm, and refuses a resolution at or below it.
- **Cost.** 8 bytes of state for each firm. Forfeitures for several counts must be enacted in ascending order.
- **Test.** `TestOffenseIsForfeitedOnlyOnce`.
