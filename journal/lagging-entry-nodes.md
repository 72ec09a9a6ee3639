# A firm whose own nodes lag

**Problem.** On the reference cluster the hosts took 30 to 60% of about six machines' CPU. Their validators fell 5 to 20 heights behind, and a firm with such a machine kept its rows there for 10 to 16 s.
The SDK knew only *up* and *down*. A lagging node was down until it reached one earlier height, and then up again, and a busy firm left only a node that had been down for 2.5 s on end.

**Design.** Each probe measures how long the node has been below the client's verified height. The estimate is a peak that halves in 4 s.

| Lag | The client |
|---|---|
| From 100 ms | Prefers the firm's other nodes, asks another firm's node for the receipts, and signs the height that the node has committed |
| From 200 ms | Sends new batches to other firms' nodes that do not lag. A batch that has missed a block follows, once |

A steady lag no longer marks a node down, so it causes no resend.
