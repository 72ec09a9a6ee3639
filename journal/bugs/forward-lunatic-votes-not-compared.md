# Forward lunatic votes of distant past heights were not compared

**Found by.** A model tester of accountability.

**How it showed.** Two prevotes of heights h and h + 2, at which their signer had been absent, got "No evidence" although their parent times
fell.

**Cause.** The detector compared only adjacent heights and each signer's latest statement.

**Fix.** One statement of such a pair has another parent time than its committed height. It is compared with the heights whose order that
time contradicts, up to the first conflict, and is kept durably for the signer's later arrivals.

**Cost.** Each signer may make the node load 1,024 heights at once and 8 a second, and keeps 256 such statements. A search that this budget
ends fails the call with `NODE_BEHIND`; the pair can be submitted as an evidence file.

**Test.** `TestForwardLunaticVotesOfDistantPastHeightsAreCompared`.
