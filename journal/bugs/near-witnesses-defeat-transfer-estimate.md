# With fast links within a site, a large batch was still never attested

- **Found by** a model tester of the fixes of the data path. 0.5.0 has it too.
- **Symptom.** With 10 Mbit/s between four sites and the payer's validator down, 7,712 of 20,000 rows executed in 62 s, for 908 MB of attestation requests.
- **Cause.** A lookup measured its uplink from the first third of the responses, which came from its own site. The remote witnesses then counted as late, and all others were asked.
- **Fix.** A wave with remote validators measures only those, and a measurement within the site does not apply to them. The rows then settled in 17 s, for 94 MB, in one run.
- **Cost.** If more than two thirds of a wave's remote witnesses are silent, they are late only after their copies could have left at 512 KiB/s. That can delay a large batch when a site is cut off, and was not measured.
- **Test.** `TestAnswersFromTheOwnSiteDoNotMakeRemoteWitnessesLate`.
