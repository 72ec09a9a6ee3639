# A checkpoint verifies older receipts through its history root

## The problem

The keys of a retired quorum can sign a receipt that is `valid` from the genesis. A checkpoint refused such a receipt, but it also
refused every real receipt of an earlier epoch, which is one day. So an audit of last month had only the genesis, and no verdict said so.
A reproduction retired three of four validators, and got `valid` for a transfer of 1,000,000.00 that never happened.

## What cannot be done

A verifier with only the genesis cannot refuse the forgery and accept real receipts. Take a chain on which the set never retires and the
transfer is real. Its receipt can have the forged file's bytes, its genesis is the same, and so is the verifier's clock. The verdicts are then equal.

| Option, judged by reasoning | Result |
|---|---|
| Exit with 1 from the genesis alone | Every real receipt fails too, and with it the promise of verification from the genesis |
| A trust period for the genesis | The same after two weeks. Before that it accepts the forgery |
| Refuse a file whose contexts repeat a `history_root`, as the reproduction's do | It stops that one script. A forger puts random bytes there |
| Forward-secure keys | They stop a later theft, not a quorum that keeps its keys |

So the genesis stays usable, and each verdict has `basis`, which says whose keys could have falsified it.

## The design

A checkpoint pins a block, and lists ancestors with a joint Merkle proof under that block's `history_root`.

**A receipt of height h needs ancestor h + 1.** The first plan was a path to the receipt's own block. That is unsound: a block's hash does not cover
its results, so retired keys could confirm other results for the real block. The next block's hash covers them, through its context.
The vector `history-has-other-results` is that forgery. The price is one header for each block, which a pruned node reads from its archive.

| Where the path is kept | Result |
|---|---|
| In each receipt | A path holds for one checkpoint, so each new checkpoint rewrites every stored receipt. Receipt sets need a new version |
| In a third file | A new argument in two commands, and a new kind of file on the page |
| In the checkpoint, a path for each block | By calculation 1.9 kB a block after a year, so the 86,400 blocks of one day exceed the 64 MiB of a file |
| **In the checkpoint, one joint proof** | 180 bytes for each adjacent block. No receipt format and no argument of `verify` changes |

The certificates of an ancestor are still verified, from the genesis in the checkpoint. The hash alone would prove the outcome, but the verdict
reports signed power, and an audit compares certificates.

## Numbers

One run each: one validator with 7,004 blocks and the client on two shared cores, over loopback, without a credential.

| `checkpoint extend` for | Time | Growth of the file |
|---|---|---|
| One receipt of a pruned height | 0.02 s | 1.2 kB |
| 2,000 adjacent blocks in the log | 0.85 s | 359 kB |
| 2,000 adjacent pruned blocks, with the archive in a directory | 4.0 s | 358 kB |

Verifying 2,000 commit proofs took 1.30 s from the checkpoint and 1.24 s from the genesis. One of them took 0.03 s in Go and 0.44 s in Node.js,
with the load of all 2,000 ancestors.

## Tests

`TestRetiredQuorumDeceivesOnlyAVerdictThatRestsOnTheGenesis`, `TestCheckpointIsExtendedByOneHonestNodeAmongFaultyOnes`,
`TestCheckpointVerifiesReceiptsOfEarlierEpochs`, and the `history-` vectors in both verifiers.
