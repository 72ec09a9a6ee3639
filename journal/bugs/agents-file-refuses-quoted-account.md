# The agents file refused a quoted account, and could not name one from 2^63 on

- **Found by** generated variants of the sample files: 264 of payment, trade and cycle files, 77 of messages and 25 of the agents file. None was misread. Six that 0.5.0 accepted are refused, [as intended](../rerun-and-truncation.md#the-end-of-a-file).
- **Symptom.** `USD = "101"`, as the JSON API writes an account, was refused with the name of a Go type. An integer of TOML is signed, so half of all account numbers had no spelling.
- **Cause.** The file was decoded straight into the account type.
- **Fix.** An account is an integer or a string of decimal digits.
- **Test.** `TestAgentsFileIsReadExactlyOrRefused`.
