# Attestations waited seconds for a site that was cut off, and for witnesses that lag

**Found by** reading the witness timeout, and confirmed with scripted witnesses on a fake clock.

**Symptom.** With the nearest witnesses cut off and a request of 26 KB every 20 ms, the 23rd request took 7.2 s, though other firms answered in 60 ms. A witness that was a second behind cost every request 250 ms.

**Cause.** A witness is late only once its copy can have left, at 512 KiB/s unless a third of the remote witnesses have responded. Without any response, each request counted the copies of all earlier ones.
And any response ended a witness's silence, also one to a request that others had decided long before.

**Fix.** A request replaces its witnesses as soon as earlier requests have found them all silent. A late response to a closed request keeps its sender silent.
An attestation goes to one of a silent firm's validators beside the witnesses, instead of to all five on the slow machine.

**Tests.** `TestLookupsDoNotQueueBehindWitnessesThatAreCutOff` (every request under 0.7 s), `TestWitnessThatRespondsLateIsNotAskedAgain` (40 ms instead of 290), `TestAttestationAsksOneValidatorOfASilentFirm`.
