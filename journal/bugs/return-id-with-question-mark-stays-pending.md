# A return whose id had a question mark was never paid

- **Found by** a model tester of these fixes.
- **Symptom.** `RtrId` `RTR?1` got `PDNG` for ever. Release 0.5.0 settled it.
- **Cause.** The new check for references that a spreadsheet has damaged also applied to messages.
- **Fix.** A message's references are declared original, since each has its UETR. That also pays an `RtrId` that looks misdecoded, which 0.5.0 left pending.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
