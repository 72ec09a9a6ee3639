# A future settlement date with an offset settled early

- **Found by** a model tester of the gateway.
- **Symptom.** `2027-01-10-11:00` settled 4.4 h before that day began.
- **Cause.** The date was cut to ten characters, and compared as text with the gateway's date.
- **Fix.** The start of the day, at its offset, is compared with the present. Any other suffix is refused. A date without an offset stays in the gateway's zone: UTC would refuse a desk in Tokyo until 09:00.
- **Test.** `TestRefusalNamesItsCause`, `TestEquivalentMessagesGiveTheSameTransfer`.
