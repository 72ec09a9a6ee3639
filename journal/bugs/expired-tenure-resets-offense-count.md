# A release of protocol 2 freed a bond that a later offense froze

- **Found by** a model tester of the bond fixes.
- **Symptom.** An offense was released in protocol 2, and its tenure expired. The next offense, in protocol 3, got count 1 again, so an unused release applied.
- **Cause.** Only the convicted tenure recorded the first offense.
- **Fix.** The switch to protocol 3 marks count 1 as resolved for every firm whose bond is not frozen.
- **Rejected.** Counting the convicted tenures at the switch misses those that expired before it.
- **Cost.** On an upgraded chain, an existing firm's first offense in protocol 3 has count 2 and needs `--offense-count 2`.
- **Test.** `TestResolutionOfProtocol2OutlastsTheTenure`.
