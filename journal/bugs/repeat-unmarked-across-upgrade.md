# Two submissions that spanned the upgrade were both told that they were first

**Found by** a model tester's checker, for three rows in one of three recorded upgrades. The tester could not repeat it; a unit test does.

**Symptom.** Two clients sent one row just before the stop for protocol 3. It executed once, just after the stop, and both had `IsRepeat` unset.

**Cause.** A client compares [the receipt's salt with its batch's](overlapping-submissions-both-first.md) only if it knew of protocol 3 when it signed.

**Fix.** A receipt does not show its block's protocol, and in protocol 2 no salt matches. So if such a batch gets a receipt with another salt, the client first asks
its own index, or a quorum of others, for the protocol at that height. Once that is 3, it reads the height of the stop, and compares the salts above it.
With a proxy that held both submissions until after the stop, real processes showed the bug in 3 of 3 runs before the fix, and in none of 3 after it.

**Cost.** Until a chain has upgraded, results wait for one more small reference check, which a firm's receipts of one block share. A file of 5,000 rows took 1.0 s on loopback, before and after.

**Limit.** If that lookup gets no answer within 5 s, or a later stop has already replaced that of the upgrade, the result follows the rule of protocol 2.
Setting the flag instead would call first payments of protocol 2 repeats, and waiting longer would withhold a verified receipt.

**Tests.** `client/repeat_across_stop_test.go`. Its nodes used to report protocol 2 even after the stop, which no honest node does.
