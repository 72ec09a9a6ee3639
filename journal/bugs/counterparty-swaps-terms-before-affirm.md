# A counterparty replaced a trade between its review and its affirmation

**Found by.** A model tester of faulty firms.

**How it showed.** The victim reviewed 1,000.00 USD and paid 1,000,000.00.

**Cause.** `trade affirm` signed whatever was listed when it ran. Beyond the reference window, only the poster's own attester keeps a trade id unique.

**Fix.** It takes `TRADE_ID=ID`, with the hash of the terms that `trade alleged` prints, and sends nothing if one differs or is missing. Remembering reviewed ids in the state directory would have kept the syntax, but fails on another machine, and cannot tell a review from a monitor's listing. The script that first showed it now passes the reviewed id, and ends its file with an empty line.

**Cost.** Scripts must pass the id.

**Test.** `TestDeskCommandsReportEveryEnd`.
