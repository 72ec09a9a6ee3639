# A block that splits the voters demotes nobody

**Found by** `scenario withholding`. **Open.**

**Symptom.** A faulty proposer omits a batch that a minority holds, and its accomplices abstain. The round is lost, and no quorum complains.

**Why it is not fixed.** A voter that prevoted sees a timeout without a polka, and the complaints of a minority. It sees the same when the proposer is honest and the faulty validators complain and abstain while one honest voter is slow. Any rule on those signs demotes an honest firm too. Adding "the proposal was late" does not separate the two: a faulty parent makes an honest proposer late, and a faulty one can be on time. Nothing was built. A fix needs a refusal that others can check, such as signed offers, which changes the protocol.

**Test.** `TestProposerThatSplitsTheVotersIsDemoted`, expected to fail.
