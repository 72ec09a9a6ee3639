# A proposer censored a firm by padding its share

- **Found by** a model tester of the attestations, on real processes with one patched validator.
- **Symptom.** Each block of the faulty firm had 3,500 copies of one batch of another firm, and omitted that firm's other batches. No voter refused it.
- **Cause.** Voters charged each batch to the firm of its first signer, also a repeated, committed or unauthorized one, and with any attestations that the proposer had added.
- **Fix.** A batch counts once, and only if `CheckBatch` admits it. Against an omitted batch with n attestations, it counts with at most n.
  An honest proposer orders the firms by the same measure, and takes a firm's batches with the fewest attestations first. Block validity is unchanged.
- **Second cause.** The case still failed after that fix. A proposer gets up to 500 ms more for a full block, but a round's first offers have only 40 ms to spare,
  so 8% of a block voids them. Repeated batches no longer count toward that time.
- **Open.** Distinct batches, such as the proposer's own, still do: `large-block-omits-timely-batch`, in `TestSizeOfABlockDoesNotVoidEveryOffer`.
- **Failed.** One more pass 500 ms earlier broke `TestBacklogIsOfferedOnlyInPartAndHidesNoQuietFirm` and `TestHonestProposerGetsABatchThatWasShownOnlyToOthers`.
  [Two further attempts](large-block-omits-timely-batch.md) failed too.
- **Rejected**, by reasoning. If attestations were free, a firm that adds them itself would be owed about 17 shares. A charge for the smallest known copy
  would let a firm show voters a smaller one than the proposer has streamed.
- **Cost.** While a firm exceeds its share, its groups and witnessed batches waited behind its others, [until a later fix](backlog-starves-own-groups.md). A voter checks the block's batches of a firm that has an overdue one, until the share is used.
- **Tests.** `TestPaddingUsesNoShareOfACensoredFirm` failed for all three paddings. `TestFirmWithManyAttestationsGetsNoFullBlockRefused` covers the honest proposer.
