package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/buildinfo"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type metrics struct {
	omissionCounts  omissionCounts
	registry        *prometheus.Registry
	stages          *prometheus.HistogramVec
	omissions       *prometheus.CounterVec
	statuses        *prometheus.CounterVec
	blocks          prometheus.Counter
	blockBytes      prometheus.Counter
	outcomes        prometheus.Counter
	batchSignatures prometheus.Counter
	signatureChecks prometheus.Counter
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	build := buildinfo.GetBuild()
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "zuvaro_build_info", Help: "1, with the build of this node as labels.",
		ConstLabels: prometheus.Labels{"version": build.Version, "commit": build.Commit, "go_version": build.GoVersion},
	}).Set(1)
	statuses := factory.NewCounterVec(prometheus.CounterOpts{Name: "zuvaro_status_outcomes_total", Help: "Transfers and actions executed, by status."}, []string{"status"})
	// Each series starts at 0, because rate() would miss the first outcomes of one that appears later.
	for status := types.StatusSettled; status.IsValid(); status++ {
		statuses.WithLabelValues(status.String())
	}
	return &metrics{
		registry: registry,
		statuses: statuses,
		stages: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "zuvaro_block_stage_seconds", Help: "Time from a block's own time to the end of a stage on this node.",
			Buckets: prometheus.ExponentialBuckets(0.005, 1.5, 18),
		}, []string{"stage"}),
		omissions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zuvaro_omitting_proposals_total", Help: "Committed blocks that omitted transfers which they owed, by the proposer's firm.",
		}, []string{"firm"}),
		blocks:          newCounter("zuvaro_blocks_total", "Blocks committed since the start."),
		blockBytes:      newCounter("zuvaro_block_bytes_total", "Bytes of the slices of committed blocks."),
		outcomes:        newCounter("zuvaro_outcomes_total", "Transfers and actions executed."),
		batchSignatures: newCounter("zuvaro_batch_signatures_total", "Ed25519 signatures in committed blocks."),
		signatureChecks: newCounter("zuvaro_bls_checks_total", "BLS aggregate signatures verified."),
	}
}

func (m *metrics) observeStage(stage replica.Stage, elapsed time.Duration) {
	m.stages.WithLabelValues(string(stage)).Observe(elapsed.Seconds())
}

func (m *metrics) observeCommit(result *chain.Result) {
	m.blocks.Inc()
	m.outcomes.Add(float64(result.Results.GetOutcomeCount()))
	m.countStatuses(result.Results.GetStatuses(0, result.Results.GetOutcomeCount()))
	for _, slice := range result.Block.Slices {
		m.blockBytes.Add(float64(len(slice.Bytes)))
		m.batchSignatures.Add(float64(slice.GetSignatureCount()))
	}
}

// countStatuses counts runs of equal statuses, because most blocks have only one status.
func (m *metrics) countStatuses(statuses []byte) {
	var counts [256]int
	for start, end := 0, 0; start < len(statuses); start = end {
		for end < len(statuses) && statuses[end] == statuses[start] {
			end++
		}
		counts[statuses[start]] += end - start
	}
	for status, count := range counts {
		if count > 0 {
			m.statuses.WithLabelValues(types.Status(status).String()).Add(float64(count))
		}
	}
}

// registerCollectors adds the metrics that are read from the components at each scrape.
func (n *node) registerCollectors() {
	n.metrics.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector(),
		n.network, n.replica.Overlay, n.replica.Mempool, n.replica.Broadcast)
	n.registerStorageMetrics()
	factory, getStatus := promauto.With(n.metrics.registry), n.replica.GetStatus
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addCounter := func(name, help string, getValue func() float64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, getValue)
	}
	n.registerHealthGauges(addGauge)
	addGauge("zuvaro_height", "Last committed height.", func() float64 { return float64(getStatus().Position.Height - 1) })
	addGauge("zuvaro_round", "Round of the height being decided.", func() float64 { return float64(getStatus().Position.Round) })
	addGauge("zuvaro_block_time_seconds", "Unix time of the last committed block.",
		func() float64 { return float64(n.replica.State.GetView().Context.ParentTime) / 1000 })
	addGauge("zuvaro_voting", "1 if this node is a validator above its restart fence.", func() float64 { return convertFlag(getStatus().IsVoting) })
	addGauge("zuvaro_signer_record", "1 if this node has a signer record.", func() float64 { return convertFlag(getStatus().HasSignerRecord) })
	addGauge("zuvaro_unconfirmed_heights", "Stored heights whose confirm certificate is being collected again.",
		func() float64 { return float64(getStatus().UnconfirmedHeightCount) })
	addGauge("zuvaro_foreign_context_seen", "1 if a quorum certified a state other than this node's.",
		func() float64 { return convertFlag(getStatus().HasSeenForeignContext) })
	addCounter("zuvaro_lost_rounds_total", "Rounds above 0 entered.", func() float64 { return float64(getStatus().LostRoundCount) })
	addCounter("zuvaro_log_syncs_total", "Syncs of the block log by consensus.", func() float64 { return float64(getStatus().SyncCount) })
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}

// countingScheme counts the checks of a scheme.
type countingScheme struct {
	types.Scheme
	checkCount prometheus.Counter
}

func (s countingScheme) Verify(checks ...types.SignatureCheck) bool {
	s.checkCount.Add(float64(len(checks)))
	return s.Scheme.Verify(checks...)
}

// registerHealthGauges adds the metrics behind the shipped alert rules.
func (n *node) registerHealthGauges(addGauge func(name, help string, getValue func() float64)) {
	addGauge("zuvaro_oldest_bundle_age_seconds", "Time for which the oldest bundle that this node admitted has waited for its commit.",
		func() float64 { return n.replica.Mempool.GetOldestBundleAge().Seconds() })
	addGauge("zuvaro_batches_overdue", "1 if many blocks have omitted a batch that this node admitted.", func() float64 { return convertFlag(n.checkBundles() != nil) })
	addGauge("zuvaro_stalled", "1 if this node has committed no block for several block intervals.", func() float64 { return convertFlag(n.isStalled()) })
	addGauge("zuvaro_present_power_ratio", "Share of the power that confirmed the last block or, in a stall, that answers and can vote.", n.getPresentPowerRatio)
	addGauge("zuvaro_validator_named", "1 if committed evidence names this validator.", func() float64 { return convertFlag(n.isNamed()) })
	addGauge("zuvaro_history_incomplete", "1 if this node's log, archive or index may lack heights.", func() float64 { return convertFlag(n.checkHistory() != nil) })
	addGauge("zuvaro_backfill_stalled", "1 if no peer has supplied any of these heights lately.", func() float64 { return convertFlag(n.commits.backfill.isStalled()) })
	addGauge("zuvaro_clock_offset_seconds", "Median of this node's clock minus the block time, at recent commits.",
		func() float64 { return n.commits.getClockOffset().Seconds() })
	n.metrics.registry.MustRegister(scheduleCollector(n.replica.State.GetView))
	addGauge("zuvaro_disk_days_left", "Days until the data disk is full at the rate of the last day; +Inf if it does not fill.", n.diskForecast.getDaysLeft)
	addGauge("zuvaro_spare_share", "Share of their highest rates at which this node downloads and serves history.", n.spareCapacity.getShare)
	registerDiskGauges(n.metrics.registry, n.home.Config.DataDirectory, false)
	addGauge("zuvaro_api_certificate_remaining_ratio", "Share of the API certificate's lifetime that remains: 0 or less while it is not valid, and 1 without TLS.", func() float64 {
		if n.certificate == nil {
			return 1
		}
		notBefore, notAfter := n.certificate.GetValidity()
		if time.Now().Before(notBefore) {
			return 0
		}
		return time.Until(notAfter).Seconds() / notAfter.Sub(notBefore).Seconds()
	})
	addGauge("zuvaro_proposing", "1 if this node is the proposer of the current round.", func() float64 { return convertFlag(n.isProposing()) })
}

func registerDiskGauges(registry *prometheus.Registry, directory string, isFull bool) {
	factory := promauto.With(registry)
	factory.NewGauge(prometheus.GaugeOpts{Name: "zuvaro_disk_full", Help: "1 while the node is stopped for lack of space, inodes or quota."}).Set(convertFlag(isFull))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zuvaro_disk_available_bytes", Help: "Free space of the data directory's file system."}, func() float64 {
		availableBytes, _ := getDiskSpace(directory)
		return float64(availableBytes)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zuvaro_disk_size_bytes", Help: "Size of the data directory's file system."}, func() float64 {
		_, sizeBytes := getDiskSpace(directory)
		return float64(sizeBytes)
	})
}

func (n *node) registerStorageMetrics() {
	factory, blockStore := promauto.With(n.metrics.registry), n.replica.Store
	addGauge := func(name, help string, getHeight func() types.Height) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getHeight()) })
	}
	addGauge("zuvaro_pruned_height", "Height up to which history is only in the archive.", blockStore.GetPrunedHeight)
	addGauge("zuvaro_missing_heights", "Heights up to the tip that wait for backfill.", func() types.Height { return countHeights(blockStore.GetMissingHeights()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zuvaro_missing_reference_bytes", Help: "Bytes of the indexed firms' reference logs that are still to be fetched."},
		func() float64 { return float64(n.countMissingReferenceBytes()) })
	addGauge("zuvaro_index_first_height", "First height that the index covers.", func() types.Height { return n.index.GetIndexedRange().First })
	addGauge("zuvaro_index_last_height", "Last height that the index covers.", func() types.Height { return n.index.GetIndexedRange().Last })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "zuvaro_index_damage_total", Help: "Times that a file of the index was found damaged."},
		func() float64 { return float64(n.index.GetDamageCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zuvaro_index_missing_bytes", Help: "Bytes of reference logs that the node is fetching."}, func() (byteCount float64) {
		for _, gap := range n.index.ListGaps() {
			byteCount += float64(gap.End - gap.Start)
		}
		return byteCount
	})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "zuvaro_store_damage_total", Help: "Times that stored data was found damaged."},
		func() float64 { return float64(blockStore.GetDamageCount()) })
	if n.archiver != nil {
		addGauge("zuvaro_archived_height", "Last height that was archived and verified.", n.archiver.GetArchivedHeight)
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "zuvaro_archive_failures_total", Help: "Failed attempts to archive or prune, and their failed reads."}, func() float64 {
		if n.archiver == nil {
			return 0
		}
		return float64(n.archiver.GetFailureCount())
	})
}
