# A client that only reads never returned to a node after one error

- **Found by** a model that read the code.
- **Symptom.** After one failure of its own node, a client asked other firms first for the rest of its life.
- **Cause.** Only a probe marked a node healthy again, and probes run only while rows are pending.
- **Fix.** A read asks a node in its usual order once 5 s have passed since its penalty and its latest status.
- **Cost.** While that node hangs, a read waits one hedge delay about every 6 s.
- **Test.** `TestReadsReturnToANodeThatNoProbeFindsDown`.
