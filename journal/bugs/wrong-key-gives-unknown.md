# A key of the wrong firm gives `unknown`: no bug

- **Raised by** a model that listed the documented limits.
- **Commands.** On real processes, with firm01's key configured for firm00, `transfer get`, `account get`, `account statement`, `feed` and `group list` each failed within 0.1 s with
  `permission_denied`, and named the key and the firm. `transfer submit` and its dry run said so too, and that nothing was sent. None printed `unknown` or "not found".
- **SDK.** A submitted row gets `unknown`, with the node's error as its cause.
- **Why that is right.** `refused` promises that the row never executes. The same row may have been paid by an earlier run with the right key, or with this key before its revocation.
  A client that may not read its firm's references cannot exclude that, and a desk that trusted `refused` would pay again under a new reference.
  [0.2.0 made that mistake](../index-quorum.md). The documented result of a failed reference check is `unknown`.
- **Tests.** `TestCredentialErrorOfEveryNodeIsUnknown`, `TestRevokedKeyIsNotReportedAsAnOutage`.
