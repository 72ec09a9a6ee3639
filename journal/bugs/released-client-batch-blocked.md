# One date-like reference of an earlier client blocked its whole batch

- **Found by** a model tester of the fixes of references.
- **Symptom.** With the previous build's command, `out-28` left all 201 rows of its batch `unknown`, in every rerun.
- **Cause.** Nodes had begun to ignore `references_checked`, and so applied the wider check for damage to a client that knows neither its code nor its marker.
- **Fix.** For such a request the node still looks up every row, but refuses only an exponent, as that client does itself.
  Rows that this client declares new state no check, so they keep the full check for damage. Their refusal has the code `MALFORMED_BATCH`, which that
  client takes as final: once the batch has expired, all its rows are `refused`, with the reference named. With a timeout shorter than the reference window they stay `unknown`. Admitting them was rejected, because a damaged reference could pay again.
- **Cost.** That client's other damaged references are not refused until it is upgraded.
- **Test.** `TestClientThatNamesNoRuleIsRefusedOnlyAnExponent`, `TestUncheckedBatchOfAnEarlierSDKGetsARefusalThatItKnows`.
