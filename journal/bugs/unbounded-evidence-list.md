# A lying node could page its evidence list without bound

- **Found by** a model, from reading.
- **Cause.** The SDK kept every page until the node's own `total_count`, or the timeout.
- **Fix.** Another firm's list may take 192 MiB, by an estimate that also counts empty cases. An own node has no limit, because an offender can lengthen the true list at will.
- **Cost.** A longer true list needs an own node or `--endpoint`.
- **Test.** `TestListOfALyingNodeHasABoundedSize`.
