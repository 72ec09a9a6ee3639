# A canceled read used a core for ever

- **Found by** a model tester, who rotated keys under overload. One node spent 63% of its processor time in one loop, and its goodput fell from 600 to 100 rows a second until a restart. Release 0.4.0 has the bug too.
- **Cause.** A read is repeated if its caller's rights changed while it ran. Once the call was canceled, the RPC library returned before the method that identifies the caller again, so the stale identification asked for a repeat each time.
- **Fix.** Each run starts without an identification.
- **Test.** `TestCanceledReadEndsAfterItsCallersRightsHaveChanged` failed before the fix.
