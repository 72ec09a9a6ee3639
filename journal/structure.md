# Splitting the large types, and closing the public API

`consensus.Machine` had 117 methods and `evidencenet.Service` 105, and any method could write any field. A consensus callback read and
synced the disk. Confirm certificates were cached in consensus, the replica and the API's history. 27 exported functions took a
`codec.Reader`, which no outside program can create.

The check for each step was the simulator's digest, which covers every message and its time, for seeds 1 to 3,000.

| Step | Seeds with an identical digest |
|---|---|
| Consensus: 13 components, no I/O, one confirm cache | 2,949 |
| Evidence service: 6 more components | 3,000 |

The first difference of each of the other 51 seeds is in the handling of a confirm request. In 49 the node answers with a certificate that it
has obtained in the same step, where it had sent its own vote or nothing. In 2 it omits a request. No seed broke a promise.

## Components

Components that each point back at `Machine` would only have renamed the methods. Instead each holds pointers to the ones that it uses, and
they form layers. They share the view, the round and the output. Calls upwards are few and explicit: a built certificate, a new round, and
a deferred message or finished background check. Malachite's stricter shape, in which a tally returns thresholds to a driver, was not built: it
changes the order of effects, and so no digest could have checked it.

## Reading confirmations

| Option | Result |
|---|---|
| Keep the callback, with a read-only store | Still blocks in the middle of a step. The signer had a second such callback, for the contexts of its jumps |
| An effect for every read, also the parent's | The parent's collection would open after the deferred confirms are replayed, which drops them |
| The parent as an argument of `EnterHeight`, an effect for other heights (chosen) | The signer gets the stored branch as a value. A repeated request reads again, so that value is never stale |

## The read functions

| Option | Result |
|---|---|
| Make `codec` public | The simplest, but it grows the API by about 30 names that no user needs |
| Move the types to an internal package, with public aliases | The reference of `types` would list aliases without fields or methods |
| Functions of byte slices that return the rest | Still public, and every decoder would check an error after each field |
| Unexported functions, registered for `internal/base/wire` (chosen) | An indirect call. A missing registration panics at the start of every program and test |

## Limits

`internal/base/limits` derives the sizes of parts, messages, queues and archive frames from those of the formats. A constant expression checks each
relation at compile time, and a test compares the bounds with real encodings. No value changed. The evidence section with contexts needs exactly the 16 MiB
that a part had been given by hand.
