# The formats of protocol 4

## Problem

Several wrong answers, the collapse under overload and the growth of the index each needed a change of a signed or hashed format. Each change of
protocol costs a voted stop, so all of them share one. [docs/formats.md](../docs/formats.md) has the bytes. Except for the last section, the options below were judged by reasoning.

## Bundles

In protocol 3 each batch has its own attestation, which doubles the signature checks of one-row batches. Its id omits its signatures, so a relay can replace one under a valid attestation.

| Question | Chosen | Rejected |
|---|---|---|
| What the id covers | The entry node's key and every byte of the batches | The batch ids. That saves a hash, but a cache keyed by the id would pass a replaced signature. Without the key, another node could reuse the attestations in bundles of its own |
| What the entry node signs | The id and the list of attestations | The id alone, which was the first sketch. An own validator without the firm's index signs a bundle that a sibling has attested. A relay that removes the attestation would turn that signature into a check that was never made. A flag would end that too, but a relay could still reorder attestations, and each order would be a new pool entry |
| A height | None; each batch keeps its window | A bundle's own height would let a second bundle extend a batch's life, so that a row reported as refused executes |
| A batch in two bundles | It executes once, and the block is valid. A bundle stays admissible while one of its batches is uncommitted | Refusing such a bundle: after each failover, the other batches would wait for a new bundle |
| Blocks of earlier protocols | Each batch decodes as a bundle without an entry node | Two types of slice. With one type, the store, catch-up and execution did not change, and the pools could move to bundles before new chains did |

## Version 2 batches

The body has the checked block's hash and a nonce, 48 bytes. The state keeps the last `reference_window` block hashes, 3.8 kB by default. Reading them from the log instead fails
on a node that came by snapshot. For the same reason the checked height is at least the stop: the state of that height has no earlier hashes.

A zero hash selects version 1, so a body has one encoding and no version field that could disagree with it. 
**A wrong guess.** Row salts first came from the id and the nonce, so that a signer that cannot randomize its signatures could tell its own execution from another's. But all submitters of a draft
share both, and a recorded overload run marked two drafts' only submissions as repeats. The signatures depend on the nonce anyway, so both versions now derive the salts from them.

## Work

One sum replaces the row limit and the half block for each firm, so one firm alone can use the whole capacity. A signature weighs 8 rows. In a profile of 0.4.0 a batched check took about 16 µs
and a row 3.5 µs, a ratio of 4.6, and each batch adds about 10 µs of decoding and relay. The default of 400,000 is near the old limit of 349,525 rows.

`max_block_work` is optional in the encoding, behind a prefix byte that no earlier encoding starts with. Every earlier chain id and parameter hash is therefore unchanged, and no reader needs the protocol.
Reusing the slot of `max_block_signatures` would have changed the meaning of stored charters.

**A trap.** A new parameter name makes a payload decode that 0.4.0 refused. Its status would have been `invalid_action` either way, but a decoded proposal has a deadline, and a block past it is invalid.
A faulty firm could have planted such a payload before the upgrade, and stopped every later replay. `action.DecodeInProtocol` gives each block the decoder of its own time.
A new action kind must go through it too, and through `GetRoles`, which gives an unknown kind the admin role.

## Optional row fields and large groups

The top bit of a reference's length byte says that optional fields follow. A flag byte in every row would cost 2% of a typical row, and would make the row of an outcome differ from that of its batch.
With the bit, a plain row and its leaf keep their bytes. `Transfer` holds the fields in their encoding, 16 bytes instead of about 100, and stays comparable.
The ledger has no rule for them yet, so a row with any is inadmissible: to ignore `credit_firm` would be a wrong answer.

The top bit of an outcome's kind selects two bytes for the group's size and index. An escape value of 255 in the size was rejected, because earlier verifiers accept a signed outcome with that value.

## Reference digests

An entry is cut from the key that execution already computes for the window, so no row is hashed again. It has 48 bits of the form's hash. The 16 bits each of the spelling and the terms are XORed with
further bits of that hash, so a false probable duplicate needs 64 equal bits in one of two ways: about 1e-7 a check at a trillion references.

A shard is 32 reference windows. A count of heights needs no clock, the window cannot be changed by a vote, and tests with a short window get short shards.
Sealed shards form a hash chain, not a tree: a node wants all of a firm's shards, and their list has 330 kB a year.

## The block at the stop

It is empty, so this release never has to pool, attest or build a batch of protocol 3. Its migration marks the unchecked groups as expired, and the following blocks record that.
Recording it in the block itself was rejected: its execution starts before the marker is known, and the rows of 512 groups for each firm would exceed the bound of one block's expiries.
Moving their deadlines instead would have made their content disagree with their ids.

## Cost

`BenchmarkBlock` with a million accounts and 15,000 rows a block, on one core of a busy Xeon, alternately. Nanoseconds a row, three runs:

| | Slices | Roots and digests | Commit |
|---|---|---|---|
| 0.4.0 | 829, 851, 735 | 959, 977, 873 | 104, 112, 96 |
| These formats, protocol 3 | 823, 821, 830 | 949, 957, 959 | 104, 105, 104 |
| These formats, protocol 4 | 1,078, 930, 972 | 1,085, 971, 1,010 | 114, 100, 111 |

The digests cost about 50 ns a row. The rise in the slices is probably the hash of each row's salt, which this benchmark skips in protocol 3 because its batches have no attestations; real blocks of protocol 3 pay it too.
A replay now hashes the rows of every height for the digests, and not only those of the last window.
