# A cancellation by the reference of a superseded side left the trade open

- **Found by** a model tester of the desk.
- **Symptom.** After `trade affirm`, `POST /v1/cancellations` with the firm's own reference answered HTTP 200 and `superseded`, and `instruction cancel` said "had ended already". The trade stayed open, and settled once it was funded.
- **Cause.** The affirmation ends the firm's own side, and only the trade reference passes to the affirmed one. Both tools took the end of the side for that of the trade. The second side of an equal `trade post` keeps its reference, and was cancelled correctly.
- **Fix.** Both tools cancel the trade reference of a superseded side, and report the trade's status. `Client.FindTradeReference` derives it from the side's legs. A lookup still gives `superseded`, which the receipt proves, and the gateway's detail says that the trade may settle. The ledger's rules are unchanged, so a program's own `action.CancelInstruction` needs the trade reference.
- **Cost.** One more preview for each `instruction cancel`, and up to four more reads if the target is not open.
- **Test.** `TestCancellationOfASupersededSideAppliesToTheAffirmedTrade`.
