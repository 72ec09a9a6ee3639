# Offsetting missed two rows inside long queues

- **Found by** a [recorded run](../fault-runs.md) with 32,768 waiting rows, whose check was then shortened.
- **Symptom.** Two rows that pay each other, in queues of 16,384, settled in about one block of 64. Twice they were still open after 40 s.
- **Cause.** A block took 2,048 consecutive rows of each firm, at independent cursors.
- **Fix.** From protocol 5 on, offsetting also [takes the rows that pay its candidates' accounts](../offsetting.md#following-credits), where the costs and the remaining limits are.
- **Test.** `TestRingInsideLongQueuesSettlesWithinTenBlocks`, with the 32,768 rows again and with twice as many, and `TestRowOffsetsOneOfManyBetweenTheSameAccounts`.
