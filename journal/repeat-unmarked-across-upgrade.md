# Two submissions that spanned the upgrade were both told that they were first

**Found by** a model tester's checker, for three rows in one of three recorded upgrades. The tester could not repeat it; a unit test does.

**Symptom.** Two clients sent one row just before the stop for protocol 3. It executed once, just after the stop, and both had `IsRepeat` unset.

**Cause.** A client compares [the receipt's salt with its batch's](overlapping-submissions-both-first.md) only if it knew of protocol 3 when it signed.

**Open.** No fix was built. A receipt does not show its block's protocol, and in protocol 2 no salt matches. So comparing always would call every first payment
of protocol 2 a repeat. A fix needs a quorum's word on the first height of protocol 3, and one more round of requests before each result of protocol 2.

**Test.** `TestOneOfTwoSubmissionsThatSpanTheStartOfProtocol3IsARepeat` is the expected failure of `repeat-unmarked-across-upgrade`.
