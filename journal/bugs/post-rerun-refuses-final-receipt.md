# The rerun of a post failed on its own final receipt

- **Found by** a model that read the code.
- **Symptom.** After `transfer get --receipt F` for a settled group, `group post --receipt F` exited with 1.
- **Cause.** The rerun writes the interim receipt, which may replace no other proof.
- **Fix.** A later receipt of the same group stays, and the write succeeds.
- **Cost.** None.
- **Test.** `TestRerunOfAPostKeepsTheFinalReceipt`.
