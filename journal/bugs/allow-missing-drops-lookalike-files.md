# `founding lookalikes --allow-missing` dropped entries that were still on disk

- **Found by** a model tester of the successor fixes, on real processes.
- **Symptom.** The first chain's blocks were lost, but the second chain's lookalike files had the references that its export had omitted. The third chain's files lacked
  them, and an identical row settled again. A rerun without `--home` also replaced complete files by empty ones.
- **Cause.** The command read only blocks. An export copies no entry of a lookalike file, because those files can differ between nodes.
- **Fix.** If blocks are missing, it merges the lookalike files of its own chain, and those of each given node whose chain it has identified as a predecessor.
  A complete run still depends only on the blocks, so it replaces a wrong file.
- **Cost.** With missing blocks, a damaged lookalike file must first be restored or removed. A chain whose exported block no given node has is not identified, and its files are not merged: they could be of an unrelated chain.
- **Tests.** `TestAllowMissingKeepsTheLookalikeFileOfAPredecessor`, `TestAllowMissingKeepsTheEntriesOfTheFileThatItReplaces`.
