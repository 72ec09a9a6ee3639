# The fork scenarios found no transfer in their fork block

**Found by** a model tester of the known bugs, on a starved machine.

**Symptom.** "height 62 has 0 outcomes, so none has index 0", in `equivocation`, `amnesia` or `fork-descendants`. With all 13 scenarios at once on four
cores, 2 of 5 runs failed so.

**Cause.** The harness was wrong, not the node. It read the tip, chose a height at least 1.6 s ahead, signed two batches and then published its plan. Starved, it
published after the chain had passed that height: in one run the plan for height 39 took effect at height 47. There was no fork, and the block was an ordinary one of round 0.

**A failed attempt.** The first fix guessed that the load had ended, and gave the first side a batch of its own. The next guesses were a batch that missed
the cut, and the empty block of round 4. The failures had left no log; the first logs showed the cause.

**Fix.** No step of the staging depends on time any more, except that a node reads the plan within two heights.

- The harness reads every tip after it has published, and replaces a plan that is late.
- The chain stalls at the planned height until every node is there. Only then is the network divided, so no honest node is cut off while it lags.
- Each side's timeouts are lost in its planned round, so a slow side cannot move to another round and change the fork's class.
- For `amnesia` the first side now decides in round 5, not in whichever of rounds 0 to 2 worked. Their proposers depend on who is demoted, and if all three failed, both sides decided in round 3.

The checks, limits, load and seed are unchanged.

**Test.** `TestForkIsStagedAfterALatePlan` delays the plan by 5 s, and failed before the fix.
