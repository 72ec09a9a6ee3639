# Two conflicting votes got "No evidence" if their offense was committed

**Found by.** A model tester of accountability.

**How it showed.** A second party that submitted the two votes of a committed equivocation got no case and no file.

**Cause.** The vote for the committed block stayed dormant, and only a pair that adds an identity made it urgent.

**Fix.** While a submission has no case, a vote of it that has a conflict does not become dormant, and the unverified counterparts of its
valid votes are verified at its expense.

**Cost.** At most 256 more checks for a call.

**Test.** `TestSubmitterOfAKnownOffenseGetsItsCaseAlthoughOneVoteIsDormant`.

**Limits and other attempts.** Verifying the counterparts in other calls too let one caller's invalid votes delay another's answer, which
`TestInvalidSubmittedVotesMaskNoDoubleVote` caught.
