# A removed firm without an account in the bond asset could not withdraw its bond

- **Found by** a model tester of the ledger.
- **Symptom.** `account open` gave `suspended`, and `bond withdraw` needed an own account. Only a reinstatement freed the money.
- **Cause.** `withdrawBond` credited only an own account, and `isPermittedInStatus` lets no removed firm open one.
- **Fix.** From protocol 3, a removed firm can also withdraw to any active firm's account, as it can pay out its balances. Refusing the removal
  instead would let a firm block it by closing an account.
- **Cost.** A removed firm that mistypes the account can pay its bond to another firm.
- **Test.** `TestRemovedFirmWithoutABondAccountWithdrawsItsBond`.
