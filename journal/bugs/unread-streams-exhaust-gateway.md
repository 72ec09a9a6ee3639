# Unread answers without a token filled the gateway

- **Found by** a model tester of the gateway.
- **Symptom.** Four HTTP/2 connections with a closed window raised its memory from 33 to 1,572 MiB.
- **Cause.** Each of 32,768 streams of a connection kept its goroutine and buffers until the write timeout of 150 s.
- **Fix.** A connection may have 16 unsent answers to requests without a token, for 5 s; further streams are reset. A limit for all connections together was rejected, because it would let one caller fail the health probes. The same four connections now raise it from 47 to 63 MiB.
- **Test.** `TestConnectionHoldsFewUnsentAnswersWithoutAToken`.
