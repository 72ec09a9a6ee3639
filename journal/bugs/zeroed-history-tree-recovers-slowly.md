# A zeroed tail of the tree of block hashes was cut one subtree a second

- **Found by** a model tester of storage: after a power loss, a node served no history proof for 4 to 7 s.
- **Cause.** A read cut only the first damaged node that it met, and the next attempt came a second later.
- **Fix.** The read of the root cuts until the rest is intact.
- **Test.** `TestZeroedTailIsCutByOneRead`.
