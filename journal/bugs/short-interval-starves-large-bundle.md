# With short blocks and low block limits, a large bundle fitted no block

- **Found by** a model tester of recorded runs, on real processes. 0.5.0 has it too.
- **Symptom.** With 100 ms blocks and a `max_block_work` of 32,768, 15,600 of 20,000 rows with non-ASCII references were unknown after 40 s, while nearly empty blocks committed. A `max_block_signatures` of 255 did the same to bundles of 113 batches.
- **Cause.** A proposer opens a block over 600 ms, so one of 100 ms gets 29% of the limit. That cap also applied to a bundle that had waited for its share, and such a bundle stays the first of its firm.
  At any interval, the smaller bundles of other firms could reach the cap before it.
- **Fix.** [One](oversized-bundles-starve-quiet-firm.md) bundle above an equal share of the cap is taken first, without the cap, once it has waited for as many heights as its cost takes at its firm's weight. The block's budget and limits still apply.
  The tester's file then settled within 2 s at intervals of 20, 100 and 200 ms.
- **Test.** `TestBundleAboveTheFractionOfAShortBlockCommits`.
