# A slow node hid another node's credential error

- **Found by** a failure of `TestCredentialErrorOfOneNodeIsNeverARefusal` on a busy machine.
- **Symptom.** A row timed out with "too few nodes have answered so far", although a node had answered `invalid_credential`.
- **Cause.** A reference check published its error only at the end of a pass, which a slow node or the first survey keeps open.
- **Fix.** The check records a refusal when it arrives. Only the text of the timeout error changes.
- **Test.** `TestSilentNodesDoNotHideACredentialError`. With 24 processes on one core for 100 s, the first test failed 32 times before the fix,
  and once in 232 runs after it. In that run the client had recorded no refusal within the test's timeout of 1 s.

## Second cause

- **Cause.** That remaining failure was the test's: with 60 processes on two cores, 8 of 600 runs had recorded no answer within the timeout of 1 s.
  By reading, the end of any lookup also overwrote the refusal: that of an overlapping lookup, or of one that `Close` cancelled.
- **Fix.** A lookup keeps a refusal that arrived while it was open, and a cancelled one changes nothing. The test still requires `unknown` after 1 s.
  It now reads the error's text after two failed lookups and `Close`, which takes the path of a timeout and does not depend on the clock.
- **Also.** `request.runPass` returned no value and no error without candidates. Every caller ensures a candidate; it now fails all the same.
- **Tests.** `TestFailedLookupDoesNotHideARefusalOfAnOpenOne`, `TestLookupThatTheClientCancelsDoesNotHideTheLastError`, `TestPassWithoutCandidatesFails`.
  `TestTimeoutNamesTheCredentialErrorOfAnyNode` checks the text after a real timeout, in virtual time.
