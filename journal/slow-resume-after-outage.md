# Commits resumed more than 5 s after a quorum's return (open)

**Found by** the recorded [fault runs](fault-runs.md): 5.3 to 7.6 s, with 200 validators under load on 40 machines.

**Attempt.** The simulator ran 309 outages of four validators, with transfers and one-way delays of 40 to 100 ms: partitions, power losses, a wipe,
and lost proposals, prevotes or precommits, also from round 8 on. The slowest return took 3.5 s, so no timer or rule of the protocol explains the misses at that size.

**State.** Not fixed, and no small test shows it. The runs' logs point to the replay at a start and to rounds that fail while the backlog spreads. Both
depend on the size of the cluster and on its load, and confirming them needs that cluster.
