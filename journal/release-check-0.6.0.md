# The release check of 0.6.0

## The question for the reference cluster

Does the release keep every promise with 200 validators on 40 machines, through the series of faults that collapsed 0.5.0, and how fast does it recover?
One machine cannot answer it: a kill there keeps the page cache, so it tests no fsync, and it has neither the cores nor the links of 200 validators.
The same series with a reference window of 40 heights has never had a verdict, and the run with a bare quorum was not repeated after [one cause was fixed](bugs/paused-peers-look-like-a-slow-uplink.md).

The README's figure, the p99 between continents at 15,000 transfers a second, has been measured only with 0.5.0. On one machine the new code waits up to 0.1 s longer; does it still meet 1.40 s on separate ones?
