# The reference cluster before release 0.5.0

**Questions.** One machine has neither the cores nor the links of 200 validators, so these need the 40 machines of the reference cluster.

1. Which stages make up the slowest 1% of a healthy run, between continents and at 100,000 transfers a second? Earlier traces kept only deliveries above 1.7 s.
2. Is the miss with faults at 100,000 a second the product's, or that of a load machine whose host took its time?
3. Where do the 2.7 s go that a restarted validator needs to open its data?
4. What are the figures of the released code, against 0.4.0 on the same machines?
