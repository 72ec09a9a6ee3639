# One evidence file halted the chain, and no node started again

**Found by.** A model tester of accountability.

**How it showed.** An equivocation was submitted with contexts whose parent time was 2^53. Every proposer included it, every validator
refused the block, and every start failed on the pending log.

**Cause.** JSON accepts integers that the binary decoder refuses, and only the hash of the contexts was checked. One undecodable log record
was fatal.

**Fix.** `Section.Analyze` refuses a context that does not survive its encoding, so no pool or block holds one. A submitted pair that
conflicts without its contexts loses them, so its offense is still committed. In every evidence log, an undecodable record counts as damage.

**Cost.** A case that is submitted with needless contexts has the ID of the pair without them.

**Test.** `TestEvidenceWithAContextThatNoBlockCanEncodeIsCommittedWithoutIt`, `TestUndecodableRecordCountsAsDamageAndStopsNoStart`.
`TestAdmittedEvidenceDecodesInBlocksGossipAndSnapshots` and `TestEveryAdmittedValueOfASignedOrStoredTypeDecodes` set each field of the
signed and stored types to boundary values, and require that whatever is admitted decodes.
