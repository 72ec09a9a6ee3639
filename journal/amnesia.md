# Amnesia

**Problem.** Two commit certificates of one height in different rounds are a fork in which no signer need have
contradicted itself: an honest validator may have unlocked on a polka that the accuser does not show.

| Option | Result |
|---|---|
| Votes cite their justification (Malachite's accountable variant, Polygraph) | Rejected: the requirements rule out naming for amnesia, and votes with different justifications do not aggregate |
| Give the accused time to show a polka | Rejected: a deadline convicts an honest validator that is partitioned |
| Report without names, and add a confirm step (the accountable confirmer of "As easy as ABC") | Chosen. The durability promise needs the step anyway |

A client is acknowledged only with a confirm certificate, so a fork that misleads a client leaves two of them,
and those always name more than a third. A forger that withholds its confirms stays unnamed, but has then
produced no receipt. The `amnesia` scenario shows both: the commit proofs name nobody, and the receipts of
the same height name the faulty validators.
