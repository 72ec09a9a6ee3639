# One wrong clock at founding put a chain's time into the future

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** A charter was dated 30 days ahead. Every founding step and `zuvaro status` passed, while statements by date omitted payments, and groups and proposals expired at once.

**Cause.** The charter takes its time from its author's clock, no block can be earlier, and no command compared it with another clock.

**Fix.** Each command that reads a first chain's charter refuses a time that is more than `max_clock_drift_ms` ahead. Every founder must run one.
`zuvaro status` raises an alarm for a block from the future. Signed times cannot be corrected, so a chain that was founded like this stays ahead until real time arrives.

**Cost.** A founder whose clock is far behind must correct it.

**Tests.** `TestFounderRefusesACharterFromTheFuture`, and two cases of `TestReportGivesTheCauseOfMissingVotesAndHistory`.
