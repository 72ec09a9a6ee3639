# A certificate that was not valid yet raised no alert

- **Found by** a model tester, as a lead; then reproduced on a real process.
- **Symptom.** `/readyz` failed, but the condition of `ZuvaroCertificateExpiring` did not hold.
- **Cause.** `zuvaro_api_certificate_remaining_ratio` looked only at the end of the validity, and was above 1.
- **Fix.** It is 0 before the validity starts.
- **Cost.** None.
- **Test.** `TestCertificateThatIsNotValidYetMeetsTheConditionOfItsAlert`.
