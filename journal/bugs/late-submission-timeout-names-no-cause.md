# The timeout of a large message often named no cause

- **Found by** a model tester of the gateway, in an outage.
- **Symptom.** Each transaction had only "no answer within the timeout".
- **Cause.** The SDK's timeout is at most a second shorter than the request's, and starts with the submission. An upload, the parser or a wait for other messages can take longer, and the SDK's result then comes too late.
- **Fix.** The gateway then asks the SDK what delays the firm: its waiting rows, a stall of the chain, and the latest failure of a delivery or a check.
- **Not taken.** A timeout that starts again with the submission: a request could take twice `--timeout`.
- **Test.** `TestTimeoutOfASlowlyUploadedMessageNamesItsCause`.
