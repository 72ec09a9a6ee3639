# A PIN that the token had refused before it got that PIN needed an undocumented restart

- **Found by** a model tester of the desk.
- **Symptom.** The PIN file changed first, the session ended, and the token refused the new PIN. After the token got that PIN, the gateway still failed with "the PIN is empty, or the token has refused it before".
- **Cause.** A key sends no refused PIN twice, because a token locks after a few failures. Neither the error nor the manual named the remedy.
- **No automatic retry.** A key cannot see that a token's PIN has changed. A cleared `CKF_USER_PIN_COUNT_LOW` only shows that some login has succeeded, and a token need not set it. Several programs with a wrong PIN could then lock the token together, and a retry after a delay would lock it in the end.
- **Fix.** The error says to correct the file or to restart, and differs from that of an empty file. docs/hsm.md gives the order of a PIN change, which needs no restart. After the wrong order, the restart is still needed.
- **Test.** `TestKeySignsAfterItsSessionEnds`.
