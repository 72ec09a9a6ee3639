# One surplus vote withheld the rest of a vote file

- **Found by** a model tester of the upgrade.
- **Symptom.** A file needed two requests. The first had 17 harmless votes of one signer, and no node received the equivocation in the second.
- **Cause.** A node [refuses a vote that it does not store](surplus-votes-mask-offense.md), and the SDK returned at the first error.
- **Fix.** It sends every request. If any gives a case, all items of the failed ones count as unexamined, which can overstate their number.
- **Test.** `TestRefusedRequestNeitherWithholdsNorDiscardsAnotherOnesCase`.
