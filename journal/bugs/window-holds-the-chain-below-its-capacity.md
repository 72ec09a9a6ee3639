# The admission window holds the chain below its capacity

**Found** on the reference cluster, and by a model tester for the idle firm.

**Symptom.** With 300,000 rows a second offered, the chain committed 105,000 while most machines idled. Under repeated stalls, an idle firm's 60,000 rows took 12 s instead of 1 s.

**Cause.** After late commits a firm's window was 1.2 heights of the recent mean rate. Where work needed longer for another reason than load, the rate fell, and the window with it.
A firm without recent commits got almost nothing after a stall.

**Fix.** [The credit follows the peak rate, and a quiet firm keeps the cold window](../credit-and-pacing.md#the-window).

**Cost.** An overload keeps up to 4 s of work in the network instead of 2, and saturated processors lose about 5% of their goodput to that.

**Test.** `TestDelayThatLoadDoesNotCauseHoldsNoFirmBelowTheCapacity`, `TestQuietFirmKeepsTheColdWindowThroughStalls` and `TestHeadroomStaysAwayWhileABacklogLasts`.
