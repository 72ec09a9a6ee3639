# The wait of a firm whose machines fail

**Questions for a cluster.** The simulator has no SDK and no attesters' network, and one machine has neither 200 validators' cores nor their links.

- On 40 machines: which waits remain when four machines or a site are silently cut off, between continents and at 100,000 transfers a second?
- On 260 machines, the fewest whose idle paths are slow: do the [vote groups](vote-groups.md) hold there, with a tenth cut off?
- On 1,000, only if they do: does one core carry a validator of that set at 30,000 transfers a second? 260 validators have a quarter of the links and keys.
