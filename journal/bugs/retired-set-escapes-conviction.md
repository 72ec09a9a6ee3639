# A retired set that backdated one field kept its bonds

**Found by** a model tester of forks.

**Symptom.** A forged receipt gave one `forward_lunatic` case in the state `reported`. Nothing was committed, although the receipt also denied a handover.

**Cause.** Only the pair with the greatest share was kept. The forger gave a pair under its forged set one more signer, and no block can commit that one.

**Fix.** If no block can commit the strongest pair, because of its set or its age, the node also takes the strongest that one can. The SDK does not know which branch is the chain's, so it sends the strongest pair under the sets of each.

**Not taken.** Ranking pairs under shared sets first would change the verdict of stored files in both verifiers. Admitting every pair would fill the offenders' quotas with one fork.

**Cost.** A second search, only in that case. The answer can have two cases for one pair of files.

**Test.** `TestRetiredSetIsConvictedAlthoughAPairUnderAForgedSetIsStronger`.
