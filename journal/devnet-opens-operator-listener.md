# A devnet on several hosts opened its operator listeners on every interface

**Found by** a model reviewer of the documents.

**Symptom.** Anyone who could reach a host could read its metrics and diagnosis, which show each firm's API load, without a credential.

**Cause.** `devnet init --hosts` treated the operator listener like the peer and API ports, so that a benchmark could read it from another machine.

**Fix.** It listens on loopback, as on any other node. `--public-metrics` opens it.

**Cost.** Without that flag, `bench run` measures, and `zuvaro status --devnet` reaches, only the validators of its own machine.

**Test.** `TestOperatorListenersOfSeveralHostsAreOnLoopbackByDefault`.
