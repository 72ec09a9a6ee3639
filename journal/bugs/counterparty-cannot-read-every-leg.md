# The second side of a trade did not get the receipt of every leg

- **Found by** a model tester of the fixes of payment files, as [a failed command](settled-trade-fails-on-unreadable-leg.md). The first fix only tolerated the refusal.
- **Symptom.** A leg between two accounts of the first side was refused to the second, whose audit total then lacked it. The approver of a post had the same gap. The API's page promises both all legs.
- **Cause.** The list of instructions gave all legs to signers, debited firms and counterparties, but the reads of outcomes only to signers.
- **Fix.** Those reads apply the same rule, by reference and by position. The counterparty is the firm in the trade reference that follows the legs.
- **Cost.** A read by position of a leg that is not the caller's own loads the whole block, which is then cached.
- **Test.** `TestCounterpartyAndApproverReadEveryEndedLeg`, `TestSecondSideGetsALegBetweenTheFirstSidesAccounts`.
