# A group from before protocol 3 could settle after its lookalike had paid

- **Found by** the model that added the rows of posted groups to the window, by reading.
- **Symptom.** Protocol 2 accepted both the pending group `TRADE-9` and the transfer `trade-9`. After the upgrade, the last approval pays the row again.
- **Cause.** Lookalikes are compared at the post, and an approval uses only its own reference.
- **Why execution cannot refuse it.** Once the transfer has left the window, the state is that of a chain on which an unrelated transfer paid.
  Ending every pending group at the stop was rejected by reasoning: their posters would post them again under new references, which no check can relate to the paid row.
- **Fix.** The state marks the groups of protocol 3. An approval of any other is valid only with an [attestation](unchecked-client-double-payment.md) for the poster's firm,
  whose signer has searched its index for other spellings of each row. It reads the group after it has reached the checked height, because a node that lags may not know it.
- **Cost.** One more round trip for such an approval. The index has no statuses, so a lookalike that failed also blocks the group, which must then be withdrawn.
- **Test.** `TestApprovalOfAGroupOfProtocol2NeedsAnAttestationForItsPoster`, `TestServerAttestsNoApprovalOfAnOldGroupWhoseLookalikeHasPaid`.
