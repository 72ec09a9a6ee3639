# Two kinds of certificate did not reveal a second copy of the key

**Found by** a model tester of consensus, by reading; another showed it on real processes.

**Symptom.** A validator went on signing after a certificate had shown a vote of its key that it did not cast, if the certificate was a proposal's polka or came by catch-up.

A validator that did halt signed again 5 s later, when its supervisor restarted it.

**Cause.** Only certificates that arrived as their own message were checked, and the halt was not stored.

**Fix.** Both other paths run the same check. The halt writes `data/KEY_IN_USE`, and the validator refuses to start until its operator deletes that file.

**Cost.** Such a validator stays down until then. Heights that a state sync skips are not checked.

**Tests.** `TestOwnKeyIsNoticedInCertificatesOfProposalsAndCatchUp`, `TestHaltForASecondCopyOfTheKeyOutlastsARestart`.
