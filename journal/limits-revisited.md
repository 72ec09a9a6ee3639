# The limits, revisited

**Question.** Which of the slow cases of [overload](overload-on-real-processes.md), [saturation](attacks-at-saturation.md) and [the credit](credit-and-pacing.md#what-remains) still show, and what do the fixes for
[slow links](bugs/slow-links-decay-under-overload.md), [paused peers](bugs/paused-peers-look-like-a-slow-uplink.md) and [mixed releases](bugs/backlog-floods-nodes-of-previous-release.md) cost?

**Method.** Six Xeon cores of a machine whose other cores were busy. No cluster was used. Every run that finished passed its model check; most traced runs of the collapse were ended early, without one.

## The overload benchmark

The capacity was 18,000 a second with one row a signature. The other two, 72,287 and 10,500, were taken from earlier runs.

| Case | Goodput, %; a quiet firm's p99, s |
|---|---|
| `links/all5` before the fixes, at a capacity of 10,000 | 133; **91**, and 239,086 rows timed out. The goodput counts only the first 15 s, before the collapse |
| `links/all5` | 152; **2.54**. With the longer memory of slow links: 134; **6.69**. Drained at seconds 65 and 64 |
| `links/all2` | **85; 3.93**. With that memory: 141; 2.48 |
| `slow/all2` | 105; **3.27** |
| `slow/all5` | **77; 4.66** |
| `slow/cold`; `rows50/step` | A p99 of **3.25 s**; 1.34 s |

**Slow machines still cost more than their share.** In `slow/all2`, a third of the bytes went through other firms' nodes, mostly with four to eight witnesses, and the slow validators fetched blocks throughout. That is work for the fast ones; no change was tried.

**Not run again:** bursts and `mixed-attacks` on 200 validators, the loss of the clients' site, and an attacker whose rows settle. A longer route still takes the relay trees five minutes to notice.

## Dropping relays

With 30% dropping what they should relay, 23 of 80 simulated seeds [had been slow](credit-and-pacing.md#a-faulty-third), against 14 with 0.5.0. The simulated fault also drops the faulty node's own pull requests, so it proposes late.
With those requests let through, in both releases, 40 seeds had a p99 above 1.5 s twice, and with 0.5.0 once; the medians were 1.287 and 1.285 s. So honest nodes repair as fast as before. The fault in the simulator is unchanged.

## Costs

The builds ran side by side or alternately, and also differ by other fixes of the same days.

| Check | Before | After |
|---|---|---|
| 8 validators at 30,000 a second without a fault: p99, s | 1.07; 1.08 | 1.08; 1.07 |
| The same: µs of a validator for a transfer | 5.0; 5.0 | 5.3; 5.0 |
| `mixed-attacks`, 24 validators on three cores at 2,500 a second: p99, s | 4.05 | 3.39 |
| `withholding`, seeds 1 and 2 | 2.45; 2.18 | **3.22**; 2.09 |

No scenario has a root that falsely claims slow links, so [that cost](bugs/slow-links-decay-under-overload.md) was not measured.
