# Recovery after an outage

**Problem.** After 15 s without a quorum, a network that had carried its load stayed at a quarter of it. [Four loops](bugs/relay-trees-dissolve-after-outage.md) fed each other.

## Credit

The [admission window](admission-window.md) is the credit: it stands before the attestation, commits and drops return it, admin actions have their own, and clients follow it.
While a height is overdue or the chain is congested, a firm now gets only the part that its own commits have earned.

## Trees

A parent is judged against the other trees' parents, and lateness adds at most one root to a site.

## Repairs

A node's repeated pulls, retries and spare attestation requests share one budget.

## Attestation requests

No witness is late before its copy can have left.
