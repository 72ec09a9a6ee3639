# A group from before protocol 3 can settle after its lookalike has paid (open)

- **Found by** the model that added the rows of posted groups to the window, by reading.
- **Symptom.** Protocol 2 accepted both the pending group `TRADE-9` and the transfer `trade-9`. After the upgrade, the last approval pays the row again.
- **Cause.** Lookalikes are compared at the post, and an approval uses only its own reference.
- **Why execution cannot refuse it.** Once the transfer has left the window, the state is that of a chain on which an unrelated transfer paid.
  Ending every pending group at the stop was rejected by reasoning: their posters would post them again under new references, which no check can relate to the paid row.
- **Test.** `TestGroupOfProtocol2DoesNotSettleAfterALookalikeHasPaid`, which is expected to fail.
