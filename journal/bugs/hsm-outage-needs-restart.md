# A key never signed again after its token was absent

- **Found by** a model tester of the gateway.
- **Symptom.** 75 s after a 3 s absence of the token, every payment was still `unknown`, and `/healthz` passed.
- **Cause.** SoftHSM keeps a token invalid until `C_Initialize`, and a retry only opened a session.
- **Fix.** A failure other than of the PIN restarts the library, at most once a second and only while no other key signs. A generation count keeps other keys from using handles that the restart may have given away. `/healthz` signs with an external key, and also fails once a fork has closed the client. The gateway paid 2 s after the token's return.
- **Test.** `TestKeysSignAfterTheTokenWasAbsent`, `TestHealthFollowsTheKey`.
