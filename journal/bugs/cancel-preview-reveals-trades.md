# A previewed cancellation revealed other firms' trades

**Found by.** A model tester of the settlement functions.

**How it showed.** A firm that was no party previewed the cancellation of consecutive trade ids. The status showed which were open, and the reason quoted their references.

**Cause.** The rules told a foreign instruction from an absent one.

**Fix.** A lookup for an approval or a cancellation skips an instruction to which the firm is no party, so status and reason are those of an absent one. Previews do so in every protocol, and execution from protocol 5 on.

**Cost.** Before protocol 5, the preview says `not_found` where the action gets `not_account_owner`.

**Test.** `TestFirmThatIsNoPartyCannotTellWhetherAnInstructionExists`.
