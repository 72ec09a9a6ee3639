# The disk alarm counted reserved blocks as used

- **Found by** a model that reviewed the release, on a host where `df` showed 52%.
- **Symptom.** Every node said that its disk was more than 90% full, so `zuvaro status` failed. Two checks had been loosened to ignore the alarm.
- **Cause.** The size included the blocks that the file system reserves, and the available space did not.
- **Fix.** The size is the used plus the available space, as in `df`, for the alarm, the forecast and `zuvaro_disk_size_bytes`. The upgrade check and the format test refuse the alarm again.
- **Cost.** None.
- **Test.** `TestReservedBlocksCountNeitherAsUsedNorAsAvailable`.
