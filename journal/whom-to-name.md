# Whom to name

**Problem.** Evidence must name at least a third of the power after a fork, and never an honest validator, at
any share of faulty power.

| Option | Result |
|---|---|
| Name the signers of a header whose derived fields differ from the local chain's, as CometBFT does | Rejected. From reading its code (not reproduced), that would also name the honest validators on the other branch of a real fork |
| Name only on self-contradiction, with the context hash in every vote | Chosen. Cost: the light client needs a full quorum and one hop an epoch |

The `fork-descendants` scenario tests the difference: honest validators build on both branches, across an
epoch, and no pair of what they signed names one of them.

**Found while writing the verifier.**

- A statement carries its parent time beside the context hash. Two statements of one height with one hash and
  two times fit no class when their types differ, so a forger could choose between lunatic and nothing. The
  time is a field of the context, so the pair is lunatic.
- Naming keys is not enough. A faulty quorum can certify a set in which its own key has an honest validator's
  name; the verdict would then print that name beside a correct key. A name is now attached only by the trust
  anchor or by the firm's registration, and otherwise the culprit is shown as its key.
- The largest share is not the strongest evidence. Past a forged cutoff the forger chooses the powers, and
  a pair there names 100% of keys that mean nothing. Pairs under a set that both branches share come first.
- Two shares of a valid sum can be invalid and cancel, and the sum of two valid parts can be the point at
  infinity if the keys collude. So a node keeps only aggregates that it verified as they are.
