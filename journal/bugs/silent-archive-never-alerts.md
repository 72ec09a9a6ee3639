# A silent archive raised no alert

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** An S3 endpoint accepted requests and never answered. The node logged and counted nothing for 13 minutes; `ZuvaroArchiveFailing` needs a failure in every 10.
- **Cause.** Only the end of a whole task counted. Each of its steps waited for one timeout, and for six more in the search for a readable object.
- **Fix.** Each failed read of an object is logged and counted at once, and that search ends after 150 s.
- **Rejected.** Counting every task that runs for minutes: a large segment takes that long too.
- **Cost.** One failed task can count several times. If the manifest, the genesis and the accounts file all hang, that counts as an outage.
- **Limit.** An endpoint that answers reads and trickles its other responses still takes 15 minutes to fail one request.
- **Test.** `TestSilentArchiveCountsAFailureInEveryAlertWindow`.
