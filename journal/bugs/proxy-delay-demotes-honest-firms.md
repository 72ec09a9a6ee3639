# A constant delay behind a TCP proxy demoted honest firms

- **Found by** a model tester of the core.
- **Symptom.** With seven honest firms and 100 ms each way through proxies, 42 rounds were lost in 48 heights, and two firms were demoted. The machine was busy, and a quieter rerun passed.
- **Cause.** The kernel measures only up to the proxy. `health/delay.go` turned samples below 250 ms into 0, and measured only after 3 s without a commit.
  A round trip of 200 ms then took most of the 250 ms in which a block is timely.
- **Fix.** A node pings each validator once it is linked, and every 30 s. A sample also counts if it exceeds the link's own round trip by 100 ms.
- **Result.** Seven validators on three cores, behind proxies, with 40 s of `zuvaro-testkit record`; one run each:

  | Each way | Rows a second | Lost rounds and demoted firms before | After |
  |---|---|---|---|
  | 100 ms | 1,000 | 10, 2 | 0, 0 |
  | 118 ms | 3,000 | 4, 1 | 0, 0 |
  | 100 ms | 8,000 | 18, 1 | 0, 0 |

  With 47 ms each way, which still counts as 0, three runs at 8,000 rows a second lost 2 or 3 rounds and demoted nobody, like one run with 1 ms.

- **Cost.** One ping to each validator every 30 s, and every 5 s behind such proxies. Saturated validators that answer 100 ms late twice in a row lengthen the timers too.
- **What remains.** A delay that begins on a running link goes unmeasured for up to 32 s. That is the sudden rise of `saturation-demotes-honest-firms`.
- **Test.** `TestDelayBehindAProxyIsMeasuredWithoutAStall` failed before the fix.
