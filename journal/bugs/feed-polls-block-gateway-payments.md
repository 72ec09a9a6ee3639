# Thousands of polls stalled a gateway's payments

- **Found by** a model tester of the clients and connectors.
- **Symptom.** With 6,000 consumers on two cores, 5 to 8 of 41 payments were answered in 40 s.
- **Cause.** Each poll was a read at the nodes. They refused most, and then closed the connections that the payments share.
- **Fix.** As for [concurrent-notifications-exhaust-memory](concurrent-notifications-exhaust-memory.md): consumers at the end of the chain have one cursor, and so one read.
- **Test.** `TestConsumersShareAndBoundTheReadsOfTheFeed`.
