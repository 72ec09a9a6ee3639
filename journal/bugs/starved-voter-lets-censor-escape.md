# A censor escapes if a faulty relay keeps the bundle from one voter

- **Found by** simulator seed 62,543. **It is open.**
- **Symptom.** Faulty firms had 33% of the power. One of them omitted a bundle that had waited 1.5 s, five of the six honest validators complained, and it kept its turns.
- **Cause.** The sixth had a faulty parent in the bundle's tree, which did not relay it. A validator leaves such a parent only once a committed block shows what it has missed. While the faulty firms abstain, a complaint needs every honest validator.
- **Attempt.** Each root that is not saturated also relayed the bundles that it offers down its own trees. The seed and the test still failed, so it was removed; why the seed did was not traced.
- **Other options,** which were not built:
  - Joining a complaint of over a third: the faulty firms and one honest voter's error, as under overload, would then [demote an honest proposer](../demotion.md).
  - Sending the bundle down a second tree after a small block has omitted it: three of that voter's six parents were faulty, so it would about halve the cases.
  - Sending each firm's oldest omitted bundle down every tree would cover all but a voter whose parents are all faulty. It is the next thing to try, and needs a bound on the traffic that an empty block can cause.
- **Test.** `TestCensorLosesItsTurnsAlthoughOneVoterLacksTheBatch` is the expected failure.
