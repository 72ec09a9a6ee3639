# A cached credential outlived a correction of the clock

- **Found by** a model that read the code.
- **Symptom.** A credential that was signed while the clock was ahead stayed in use until the corrected clock had caught up. Nodes refuse one that expires so late.
- **Cause.** The cache compared the time only with the time of renewal.
- **Fix.** The SDK and the Node.js example also renew a credential that was signed in the future.
- **Cost.** None.
- **Test.** `TestTokenIsRenewedAfterTheClockIsSetBack`.
