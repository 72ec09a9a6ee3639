# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code
at the time of the decision; [docs/](../docs) describes the present. [bugs/](bugs) has one note for each bug, named after its symptom.

## Consensus

- [Locks and round changes](locks.md)
- [Vote collection and the signature format](votes.md). Continued for large sets in [vote-groups](vote-groups.md)
- [Sets of more than 256 validators](vote-groups.md)
- [The pace of heights](pace.md)
- [A schedule that proposers cannot steer](fair-schedule.md)
- [Review of the fair schedule and the pace](schedule-review.md)
- [Demoting proposers that waste their turns](demotion.md)
- [Passing over censors after the commit](censorship.md)
- [Leads in consensus and settlement that got no bug file](consensus-leads.md)
- [From the cut to the confirm certificate, and paused proposers](critical-path.md)
- [The fixed cost of a height](height-cost.md)
- [Splitting the consensus machine](consensus-structure.md)
- [Overload and the strict rounds](overload.md). **Superseded** by [censorship](censorship.md) and [admission-window](admission-window.md): there are no strict rounds
- [Transfer inclusion](transfer-inclusion.md). **Superseded** by [censorship](censorship.md): no vote depends on the pool

## Failures and the signer

- [The wait of a firm whose machines fail](failover.md)
- [A firm whose own nodes are short of CPU](lagging-entry-nodes.md)
- [The wait while machines fail](failure-tail.md)
- [Probing the coming proposers](probing-ahead.md). **Superseded** by [failure-tail](failure-tail.md)
- [Delays that a faulty or failed validator caused](bounded-delays.md)
- [Restart fence and the signer record](restart-fence.md). Continued in [signer-mark](signer-mark.md)
- [A signer that remembers](signer-mark.md)
- [Confirming an old height without contradicting earlier votes](old-confirms.md)

## Accountability

- [Every offense within twenty heights](twenty-heights.md)
- [Whom to name](whom-to-name.md)
- [Amnesia](amnesia.md)
- [The cost of detection](detection-cost.md)
- [Floods that mask an equivocation](vote-floods.md)
- [What evidence is kept, and how](evidence-retention.md)
- [Comparing many proofs, and double payments](comparing-proofs.md)
- [The second verifier and the status page](second-verifier.md)
- [A checkpoint verifies older receipts through its history root](checkpoint-history.md)
- [Proofs on an old chain](old-chains.md)
- [Many receipts in one file](receipt-sets.md)

## Data path and flow control

- [Why the old data path took 9 s between continents](wide-area-causes.md)
- [The data path: disseminate batches first, order their keys](data-path.md)
- [Two data paths, compared](data-path-comparison.md)
- [What faulty peers could do to the data path](data-path-review.md)
- [Streaming blocks, and staying stable at saturation](block-streaming.md). **Partly superseded** by [data-path](data-path.md): slices carry keys, not batches
- [How an entry node builds bundles](entry-node-bundles.md)
- [One window for each firm, at the entry node](admission-window.md)
- [Flow control between an entry node and a block](data-path-flow-control.md)
- [Overload of the links](slow-links.md)
- [Recovery after an outage](outage-recovery.md): credit, the audit of parents, and one budget for repairs
- [Credit by peak rates, and pacing at the entry node](credit-and-pacing.md): the window without a fixed point, slow uplinks, and the first block of an overload
- [Saturation and recovery on the reference cluster](saturation-on-the-cluster.md): what validators wait for, late proposers, and the data path under a backlog
- [The limits, revisited](limits-revisited.md): which collapses and slow cases still show after the fixes for slow links, and what those fixes cost
- [Overload on real processes](overload-on-real-processes.md): floods, slow links and slow machines
- [Shares by weight](weighted-shares.md). Continued in [attacks-at-saturation](attacks-at-saturation.md)
- [Attacks and bursts on a saturated machine](attacks-at-saturation.md)
- [Silent relays, false roots and bundles for the proposer alone](silent-relays.md)
- [Validators that return together](returning-validators.md). Replaced by [the traffic of a recovery](recovery-traffic.md): one rate for all served history, and shared downloads
- [A minority of slow machines](slow-machines.md)
- [False alarms turned an overload into a collapse](false-alarms-in-overload.md)
- [Block limits, jobs and buffers](block-limits.md)
- [Scheduling near saturation, and the slowest requests](saturation-scheduling.md)
- [Peer links](peer-links.md)
- [Pairs of validators that cannot connect](broken-pairs.md)
- [Block dissemination](dissemination.md). **Superseded** by [data-path](data-path.md)

## Ledger and settlement

- [Layout of the ledger state](ledger-state.md)
- [One state machine for instructions](instructions.md)
- [Which rows offsetting drops](offsetting.md)
- [Trade ids, ends and payees](trade-ids.md)
- [How a client learns of an instruction's end](instruction-ends.md)
- [A trade that has not settled is not `settled`](unsettled-groups.md). Generalized in [instructions](instructions.md)
- [Votes, bonds and pending groups](governance.md)

## References and exactly-once

- [Exactly once, by the firm's own reference](exactly-once.md)
- [Lookalike references](lookalike-references.md)
- [The entry node checks references too](admission-check.md). Continued in [entry-node-bundles](entry-node-bundles.md) and [submit-first](submit-first.md)
- [Whose index a client believes](index-quorum.md). Continued in [index-assignment](index-assignment.md)
- [Every firm indexes every firm](index-assignment.md)
- [Reference logs and tables](reference-tables.md)
- [The reference index](reference-index.md). **Superseded** by [reference-tables](reference-tables.md)
- [The index across the upgrade to protocol 2](upgrade.md). **Superseded** by [reference-tables](reference-tables.md) and [protocol-4-switch](protocol-4-switch.md)

## Storage and recovery

- [The block log and its syncs](log-sync.md)
- [The archive](archive.md). Continued in [firm-archive](firm-archive.md)
- [One archive for each firm](firm-archive.md)
- [One list of an archive's objects, and damage reports](archive-object-list.md)
- [Freeing the log files of backfilled heights](log-compaction.md)
- [The speed of `archive verify`](archive-verify.md)
- [Statements are lists of positions](statement-lists.md)
- [Statements, past balances and the feed](queries.md). **Partly superseded** by [statement-lists](statement-lists.md) and [feed-throughput](feed-throughput.md)
- [An old receipt decodes 256 rows](old-receipts.md)
- [Cost of a growing history](history-growth.md)
- [Catch-up and state sync](state-sync.md). Continued in [recovery-of-a-wiped-validator](recovery-of-a-wiped-validator.md)
- [Splitting the syncer](syncer-components.md)
- [Recovery of a wiped validator](recovery-of-a-wiped-validator.md)
- [Restart time](restart-time.md)
- [Leads of storage, evidence and the runbooks that were no bug](storage-leads.md)

## CPU time and memory

- [What a validator spends on a transfer](transfer-cost.md)
- [A validator's processor time on shared cores](shared-cores.md)
- [Checking pooled bundles while the validators vote](lookahead.md)
- [Batch signatures](signatures.md). Continued in [key-tables](key-tables.md)
- [Ed25519 with a table for each registered key](key-tables.md). Continued in [shared-cores](shared-cores.md)
- [One BLS library, in Go](bls-library.md)
- [Hashing, signature checks and decoding](hashing.md). **Partly superseded** by [hash-once](hash-once.md), [multi-buffer-hashing](multi-buffer-hashing.md) and [key-tables](key-tables.md)
- [Hashing each row once](hash-once.md)
- [Multi-buffer SHA-2](multi-buffer-hashing.md)
- [The JSON codec of the API](json-codec.md)
- [Memory](memory.md)
- [Tuning without a gain of its own](removed-tuning.md)

## API, SDK and tools

- [From the confirm certificate to the client](submission-path.md)
- [Submitting first](submit-first.md)
- [How long the SDK lingers, and when it hedges](sdk-batching.md). **Partly superseded** by [sdk-flow-control](sdk-flow-control.md): windows replace the resend budget
- [Flow control in the SDK](sdk-flow-control.md)
- [Which nodes a client uses when they are far apart](sdk-distance.md)
- [An SDK that survives `go mod vendor`](portable-sdk.md)
- [Reads that one firm cannot falsify](read-quorum.md)
- [One arbiter for all API callers](api-shares.md)
- [Leads in the API, the decoders and the limits](api-leads.md)
- [A feed of 250,000 entries a second](feed-throughput.md)
- [The feed's cursor follows an acknowledgment](acknowledged-feed.md)
- [Payment files: a declared layout](declared-file-layout.md)
- [Changed references, reruns and truncated files](rerun-and-truncation.md)
- [The desk's commands](desk-commands.md)
- [The gateway and external keys](gateway.md)
- [What the gateway may claim about a message](gateway-answers.md)
- [Leads in the gateway, the commands and the SDK](client-leads.md)
- [Defaults that a warning covered](defaults.md)
- [Fault injection, diagnosis and payment files](tooling.md)

## Protocol versions

- [Protocol 5](protocol-5.md)
- [The formats of protocol 4](protocol-4-formats.md)
- [Changing the binary at the stop for protocol 4](protocol-4-switch.md)
- [Protocol 3](protocol-3.md). **Superseded** by [protocol-4-formats](protocol-4-formats.md); its blocks still replay
- [The switch to protocol 3](protocol-3-switch.md). **Superseded** by [protocol-4-switch](protocol-4-switch.md)

## Testing

- [Deterministic simulation](simulator.md)
- [Checking a fault run from outside](black-box-checking.md)
- [Fault runs on separate machines](fault-runs.md)
- [The release check of 0.6.0](release-check-0.6.0.md)
- [The release check of 0.5.0](release-check.md)
- [What the code assumes about its libraries](library-assumptions.md)
- [The time of the quick tests and of CI](test-time.md)
- [Tests that were replaced](replaced-tests.md)
- [The work that did not ship](refused-work.md)

## Measurements

- [Where the time goes at full size, and the limits](time-table.md)
- [Protocol 4 on the reference cluster](reference-cluster.md)
- [The reference cluster before release 0.5.0](release-runs.md)
- [The baseline, and 200 validators on one machine](baseline.md)
- [Figures of 0.3.0 and 0.4.0](figures-0.4.0.md). **Superseded** by [docs/performance.md](../docs/performance.md)
- [The figures of 0.2.0](figures-0.2.0.md). **Superseded** by [docs/performance.md](../docs/performance.md)
