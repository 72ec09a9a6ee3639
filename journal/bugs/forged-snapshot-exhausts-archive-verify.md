# A forged snapshot of 128 KiB made `archive verify` take 9 GiB

**Found by** a model tester of codecs.

**Symptom.** The auditor got no verdict on a smaller machine. A forged accounts file could likewise fill the disk of a restore.

**Cause.** A section could claim 4 GiB, because memory grew only with the bytes that arrived. A decompressor supplies 32,768 of those for each stored byte.

**Fix.** The content of a compressed object may have 256 MiB and 128 times the size of the object, for every reader. A section that exceeds the rest of that limit is refused before its allocation. The same run takes 54 MiB.

A ratio can refuse honest data, so the writer pads an object that would exceed it. For objects of earlier releases there is a margin: 4 million account records with consecutive ids and equal balances compress 15 to 29 times, the references are hashes, and the 256 MiB are for repeated legs.

**Not taken.** Constant limits for the sections: the evidence registry has none, and the limits of the accounts and the reference window allow many GiB. Comparing the hash first: a forger can rewrite the manifest.

**Cost.** A forger can still make each span decode that limit, so memory follows the size of what was uploaded. A frame of a segment keeps its own limit of 640 MiB.

**Test.** `TestForgedSectionLengthIsRefusedBeforeItsAllocation` and `TestCompressedContentIsLimitedAndAWrittenObjectMeetsTheLimit`.
