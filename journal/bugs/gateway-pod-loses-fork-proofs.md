# The gateway's fork proofs ended with its pod

- **Found by** a model review of the documented limits.
- **Symptom.** By reading: a gateway that a fork had stopped became healthy in a new pod, without the proof and without the saved blocks that tie a resend to its branch.
- **Cause.** `deploy/kubernetes.yaml` gave it an `emptyDir`.
- **Fix.** It is a StatefulSet with a volume for each replica. The file has not run in a cluster.
- **Test.** `TestKubernetesManifestKeepsEveryWritableVolume`.
