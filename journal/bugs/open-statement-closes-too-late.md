# A statement without an end omitted the last entries of its period

- **Found by** a model tester of the gateway.
- **Symptom.** 15 of 743 consecutive camt.053 had `CLBD`, and omitted 6,000 entries that were then in no statement.
- **Cause.** `ToDtTm` was the gateway's clock after the read. A block commits well after its own time.
- **Fix.** The SDK's `Statement.EndTime` is 1 ms after the time of the last block that it covers, which no later block can precede. A start that has passed waits for a block that reaches it, as an end does. Afterwards 0 of 749 omitted an entry.
- **Cost.** One more commit proof for each statement that reaches the present.
- **Test.** `TestReadsAtTheEdgeOfWhatIsKnown`, `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
