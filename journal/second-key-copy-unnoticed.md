# Two kinds of certificate did not reveal a second copy of the key

**Found by** a model tester of consensus, by reading. A test of the state machine showed it.

**Symptom.** A validator went on signing after a certificate had shown a vote of its key that it did not cast, if the certificate was a proposal's polka or came by catch-up.

**Cause.** Only certificates that arrived as their own message were checked.

**Fix.** Both other paths run the same check.

**Test.** `TestOwnKeyIsNoticedInCertificatesOfProposalsAndCatchUp`.
