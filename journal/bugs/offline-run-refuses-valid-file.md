# While no node answered, a valid file was refused

**Found by** a model tester of the SDK and payment files.

**Symptom.** Exit status 2, for excess decimal places of a later asset, or for a reference that two firms each use once.

**Cause.** The checks ran on the genesis assets, and took all rows for one firm's.

**Fix.** Without a node, an asset that the genesis lacks has the decimal places that each amount needs, and only rows of one debit account count as one firm's. Such rows are shown, and never sent.

**Test.** `TestFileIsNotRefusedForWhatOnlyANodeKnows`.
