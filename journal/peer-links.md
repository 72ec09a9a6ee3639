# Peer links

**Problem.** 200 processes with 199 links each must fit one machine, and on the reference cluster every message costs
88 to 446 us of CPU. A heartbeat a second on every link would be 199 sent and 199 received messages for each
validator, 20 times the messages of a 1 MB block.

## Detecting failures without heartbeats

Chosen: `TCP_USER_TIMEOUT` of 4 s, which costs nothing on a working link. Its limit is that an idle link is found dead
only after it is next used, or by the 2-minute keep-alive. Both sides dial, and failed peers share one redial budget.

Measured once with 40 nodes in two network namespaces, all sending every 50 ms, and packets dropped silently:

| Partition | All links closed after | All links up after the heal |
|---|---|---|
| 5 s | some were still open at the heal | 0.70 s |
| 7.4 s | some were still open at the heal | 0.63 s |
| 15 s | 8.3 s | 1.20 s |
| 10 s, a separate run | 4.3 s | 1.25 s |

Why some links of the first run outlasted the timeout was not investigated.

## System calls

`net.Conn` tells the Go scheduler about each read and write, and `crypto/tls` makes one for each 16 KiB record. On
Linux the link calls the non-blocking socket directly. On every system it combines up to eight records in one call,
with pooled buffers. The table isolates the direct call, by building with `socket_other.go` (without its write
deadline) instead of `socket_linux.go`, which also leaves out the socket options.

    GOGC=200 GOMAXPROCS=1 go run ./internal/testkit/meshbench -validators 200 -heights 6 -mode tree

| Socket calls | CPU, ms a validator and second (3 runs) | The same in `erasure` mode (1 run) | Largest RSS, MiB |
|---|---|---|---|
| `net.Conn` | 21.4, 8.4, 7.3 | 38.4 | 46 to 48 |
| **Direct** | 11.5, 6.0, 6.1 | 26.0 | 37 to 41 |

The 32-core machine ran other work during all runs. The mesh of 19,900 links formed in 1.9 to 3.2 s after the launch.
An idle mesh cost 0.17 ms of CPU a validator and second, and 34 MiB.
