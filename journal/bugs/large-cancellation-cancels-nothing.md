# A large camt.056 cancelled nothing

- **Found by** a model tester of the gateway.
- **Symptom.** Three sendings for 10,000 waiting payments each took the whole 30 s, and cancelled none.
- **Cause.** One lookup for each payment, each of which made the node read the whole block, used up the timeout before the first cancellation.
- **Fix.** `Client.GetTransfers` uses the reference check, the receipt queue and `FindEnds`, as a resend does, so that each block is read once. Groups, actions and up to 16 references keep their single lookups. One sending now cancelled all 10,000; the whole case took 19 s instead of 107 s on a busy machine.
- **Test.** `TestManyReferencesNeedNoLookupEach`, `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
