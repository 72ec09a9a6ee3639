# Submitting first

## Problem

The SDK looked every reference up before it signed, and the entry node looked it up again before it attested. A row cost its own validator two lookups and two calls.
A distant client paid a round trip to its own node for the check, and then sent the batch to a near node, which paid the same round trip for an attestation.

## Options

| Option | Result |
|---|---|
| Sign unchecked, send anywhere, and rely on the protocol's attestations | The first design. A config that trusts fewer firms than the protocol must then check first, and that includes every config with only own endpoints. The protocol also accepts one firm with two thirds, and convicted ones |
| **Make the submission to an own node the check** | Chosen. With `requires_local_check` a node admits only what its own index has decided, and says which batches passed. That is the trust of an own node's `CheckReferences`, so no config needs an exception, and an unchecked batch never leaves the firm |
| After a silent own node, check and sign again | Every false alarm would put a duplicate on the chain. Instead the signed batch is checked, its first request stays open, and the same bytes go on |
| Take first outcomes, with proofs, from the refusal | The call would wait for reads of old blocks, and the client would need a second path for repeats. A hit takes the ordinary check instead, which costs the other rows of that batch one round trip, once |

Whether to submit first is a prediction, and safety does not depend on it: the latest answer of an own node found no use, and is recent. A rerun of a paid file therefore
signs nothing, since its first check has hits. A client needs a recent verified block to sign, which a new or idle one has to fetch anyway.

## Choice of the entry node

Batches used to go to the nearest nodes, of up to eight operators, in requests that mixed firms. Since attestations, a foreign entry node only adds work and a round trip.
Now a request has one firm's batches, and goes to its own node. A resend skips the operator of a silent node, and a check tries a second own node before other firms.
