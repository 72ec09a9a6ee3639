# Splitting a payment evaded the approval threshold

- **Found by** a review of the documents.
- **Symptom.** One key pays any amount in rows that are each within the threshold.
- **Cause.** The threshold applies to each row, and the state keeps no sum.
- **Fix.** Protocol 3 has a daily threshold, which `firm set-threshold` sets by default. The state holds the sum of the firm's single-key debits on the present UTC day, over transfers, groups and pending groups.
  A check in the client or in an entry node would not bind the holder of a stolen key, who can use any node.
- **Rejected.** Giving stored thresholds, or the old action's bytes, the new meaning. 0.3.0 promised "each row, not a sum", so a firm that pays a thousand rows a day below its threshold
  would find most of them failed, with their references used. The daily threshold is therefore a new kind of action, and an admin has to choose its amount.
- **Cost.** A block with such a debit hashes the directory again. A day is fixed, so one key can pay twice the amount around midnight. Scripts that want the old rule need `--per-row`.
- **Test.** `TestSplitPaymentNeedsTwoKeys`, `TestDailySumCountsExactlyTheSettledDebitsOfOneKey`, `TestThresholdOfProtocol2StillAppliesToEachRow`, `TestSuccessorKeepsADailyThresholdWithItsSum`.
