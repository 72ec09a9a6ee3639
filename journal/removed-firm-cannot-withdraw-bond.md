# A removed firm without an account in the bond asset cannot withdraw its bond (open)

- **Found by** a model tester of the ledger.
- **Symptom.** `account open` gives `suspended`, and `bond withdraw` needs an own account. Only a reinstatement frees the money.
- **Cause.** `withdrawBond` credits only an own account, and `isPermittedInStatus` lets no removed firm open one.
- **Why it is open.** Both are rules of execution. Refusing the removal instead would let a firm block it by closing an account.
- **Needed.** In the next protocol, a removed firm withdraws to any active firm's account.
- **Test.** `TestRemovedFirmWithoutABondAccountWithdrawsItsBond`, which is expected to fail.
