# A devnet on several hosts opened its operator listeners on every interface

**Found by** a model reviewer of the documents.

**Symptom.** Anyone who could reach a host could read its metrics and diagnosis, which show each firm's API load, without a credential.

**Cause.** `devnet init --hosts` treated the operator listener like the peer and API ports, so that a benchmark could read it from another machine.

**Fix.** It listens on loopback, as on any other node. `--public-metrics` opens it.

**Cost.** Without that flag, `bench run` measures, and `zuvaro status --devnet` reaches, only the validators of its own machine.

**Test.** `TestOperatorListenersOfSeveralHostsAreOnLoopbackByDefault`.

**The lack of credentials is no bug.** The listener promises to show no account or transfer, and to serve profiles only if enabled and only on loopback. No document promises authentication.
On a real node that had settled 500 rows, it was bound to loopback, `/debug/pprof/` gave 404, and none of its five paths showed a reference or the amount; no metric has an account label.
By reading, no path changes the ledger, a key or a setting, and `/statusz` reuses a recent probe, so callers cannot flood the peers through it.
It does show each firm's API load, which [the settings](../../docs/operations.md) say beside the address.
