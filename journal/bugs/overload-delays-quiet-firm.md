# The start of an overload delays a quiet firm

**Open.** Found by `benchmarks/overload.sh`; the target is a p99 of 2.5 s.

**Symptom.** On uplinks of 10 Mbit/s, a quiet firm's slowest row of each second takes 2.6 to 3.7 s at the start of an overload, and 1.2 to 2.8 s later. One benchmark run had a p99 of 6.7 s. With a quarter of the power on slow machines its p99 is 3.3 to 4.7 s.

**Cause.** Every firm has its cold window, and nobody knows the capacity. An uplink counts as slow only after about 300 ms. By then its sockets hold a second of bundles, the votes wait behind them,
and the proposer has named bundles that the other sites must pull. Most runs lose one to three rounds there.

**Attempts.**

- A lead of 500 ms for every bundle beyond twice the chain's best recent block, also without a claim of slow links. Four simulated seeds had 3.9, 3.5, 3.8 and 4.0 s against 3.7, 4.1, 4.0 and 3.8. It would also delay every cold start.
- A small limit for every socket, and a smaller cold window, [were rejected](../overload-on-real-processes.md#slow-links-collapsed) without a run: both cost every burst on fast links.

**Test.** `TestStartOfAnOverloadOfTheLinksDoesNotDelayAQuietFirm` is expected to fail.
