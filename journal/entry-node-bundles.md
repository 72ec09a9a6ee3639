# How an entry node builds bundles

## Problem

In protocol 3 each batch carried an attestation of its own, so a transfer with its own signature cost every validator two
signature checks. A bundle needs one for many batches, but only if the entry node can gather batches from many calls. Each call
used to check, attest and submit its batches by itself, and a second mechanism took them over when the call closed.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who owns a checked batch | The call, with a hand-over at its end; one bundler for the node | The bundler. A call only holds a ticket, so a closed call needs no code of its own |
| When a bundle closes | At once: concurrent JSON calls still pay two signatures each. After a fixed wait: every batch pays it, and some miss the cut. Just before the cut: ends streamed execution | The first batch of an idle firm goes at once. Later ones are gathered for 100 ms while the cut is over half an interval away, and otherwise for 10 ms |
| Size | Up to the format's limit, or small | A work of 1,024. The bundle's signature then adds under 1%, and a proposer can alternate between firms |
| When the entry node signs | Before it asks the attesters, or after | After. The signature of a firm's own validator is an attestation, so a faulty attester could relay the signed bundle of a validator whose index is incomplete |
| An attester finds a used reference | It signs a subset; it names the batches | It names them, and the others are bundled again. Attesters must sign one id, and faulty ones could each choose another subset. A batch is dropped only on the word of its own firm, or of firms that could have attested it |
| An attestation times out | Always retry; always drop | A new batch is dropped, so its caller fails over at once. One that was in the mempool is retried after each commit, since it may have no caller |

These options were compared by reasoning. [admission-window.md](admission-window.md) has the measured capacity.

## Which submission is the first

Attestations used to be randomized, so a call knew "its" copy of a batch in the block. A faulty node could obtain attestations
of its own, and so make the only submission read as a repeat. A version 2 batch has a nonce: if it executed, its signer's
submission was the first, whoever bundled it. Version 1 and co-signed batches can have several independent submitters. For
them a call is the first only if it brought the batch to this bundler, and one of that ticket's bundles executed it.
