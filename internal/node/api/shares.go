package api

import (
	"log/slog"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
	"github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1/zuvarov1connect"
)

const (
	// The calls of all tenants hold memoryBytesPerCore, which fits a second of what one core admits, and at least minMemoryBytes.
	minMemoryBytes, memoryBytesPerCore = 192 << 20, 48 << 20
	// maxSizedCoreCount bounds the cores from which the shares are sized.
	maxSizedCoreCount = 32
	// maxAnonymousMemoryBytes fits the largest request or response.
	maxAnonymousMemoryBytes = 64 << 20
	maxConnections          = 4096
	// descriptorDivisor leaves five sixths of the process's descriptors to the log, the index and the peer links.
	descriptorDivisor = 6
	// While payments are late, the calls that pay nothing share the cores divided by congestedCoreDivisor, and at most one core.
	congestedCoreDivisor = 16
	// minFollowerReadSlots lets a feed build its next pages while slots rest for the bytes of earlier ones.
	minFollowerReadSlots = 3
	// refusalLogInterval is the time between two log lines about one tenant.
	refusalLogInterval = 10 * time.Second
)

// The tenants without a credential. Evidence has its own, so that other anonymous calls cannot displace it.
// A firm's tenant has the firm's name, which has no parentheses.
var (
	anonymousTenant = fairshare.Tenant{Name: "(anonymous)", IsAnonymous: true}
	evidenceTenant  = fairshare.Tenant{Name: "(evidence)", IsAnonymous: true}
)

const (
	// paymentLane has submissions and reference checks, and statusLane the cheap public calls that payers also need.
	paymentLane fairshare.Lane = iota
	statusLane
	readLane
	// blockLane decodes stored blocks for the calls of other lanes.
	blockLane
	// archiveLane reads pruned heights for the calls of other lanes. Its turns include the wait for the archive.
	archiveLane
	evidenceLane
	// longVoteLane bounds the calls that wait while the evidence service checks their votes, within a CPU budget of its own.
	longVoteLane
	// voteLane has those with at most maxShortVoteCount votes, which therefore wait for no long submission.
	voteLane
	// previewLane and replayLane serialize work that holds a lock.
	previewLane
	replayLane
	// connectionLane has the work of TLS and HTTP that belongs to no call.
	connectionLane
	laneCount
)

type lanePolicy struct {
	name string
	// queueTimeout bounds the wait for a call's first turn. A caller that waits longer resends, which adds to the load.
	queueTimeout time.Duration
	// byteCost is the slot time for one byte of a request or response, and so bounds the lane's bandwidth.
	byteCost time.Duration
}

var lanePolicies = [laneCount]lanePolicy{
	paymentLane:    {"payment", time.Second, 4 * time.Nanosecond},
	statusLane:     {"status", time.Second, 4 * time.Nanosecond},
	readLane:       {"read", 2 * time.Second, 20 * time.Nanosecond},
	blockLane:      {name: "block"},
	archiveLane:    {name: "archive"},
	evidenceLane:   {"evidence", 10 * time.Second, 20 * time.Nanosecond},
	longVoteLane:   {"long_votes", 10 * time.Second, 20 * time.Nanosecond},
	voteLane:       {"votes", 10 * time.Second, 20 * time.Nanosecond},
	previewLane:    {"preview", 10 * time.Second, 20 * time.Nanosecond},
	replayLane:     {"replay", 10 * time.Second, 20 * time.Nanosecond},
	connectionLane: {name: "connection", byteCost: 500 * time.Nanosecond},
}

func getLane(procedure string) fairshare.Lane {
	switch procedure {
	case zuvarov1connect.LedgerServiceSubmitBatchesProcedure, zuvarov1connect.LedgerServiceSubmitBatchProcedure,
		zuvarov1connect.LedgerServiceCheckReferencesProcedure:
		return paymentLane
	case zuvarov1connect.LedgerServiceListAssetsProcedure,
		zuvarov1connect.LedgerServiceListFirmsProcedure, zuvarov1connect.ChainServiceGetStatusProcedure, zuvarov1connect.ChainServiceGetCommitProcedure,
		zuvarov1connect.ChainServiceGetHistoryProofsProcedure:
		return statusLane
	case zuvarov1connect.EvidenceServiceSubmitEvidenceProcedure, zuvarov1connect.EvidenceServiceListEvidenceProcedure,
		zuvarov1connect.EvidenceServiceExportEvidenceProcedure:
		return evidenceLane
	default:
		return readLane
	}
}

// newShareConfig gives payments half of coreCount and reads a quarter. The rest keeps the node voting during a flood of invalid signatures.
func newShareConfig(coreCount int, descriptorLimit uint64) fairshare.Config {
	coreCount = min(coreCount, maxSizedCoreCount)
	paymentSlots, readSlots := (coreCount+1)/2, max(coreCount/4, 1)
	connectionCount := int64(min(descriptorLimit/descriptorDivisor, maxConnections))
	readIdleFactor, congestedIdleFactor := 0, max(congestedCoreDivisor/coreCount, 1)
	if coreCount < 4 {
		readIdleFactor = 1
	}
	return fairshare.Config{
		Capacities:          [fairshare.ResourceCount]int64{fairshare.Memory: max(minMemoryBytes, int64(coreCount)*memoryBytesPerCore), fairshare.Connections: connectionCount},
		AnonymousCapacities: [fairshare.ResourceCount]int64{fairshare.Memory: maxAnonymousMemoryBytes, fairshare.Connections: connectionCount},
		Lanes: []fairshare.LaneConfig{
			// A firm can also call anonymously, and so take one of the spare slots.
			paymentLane:  {SlotCount: paymentSlots, AnonymousSlotCount: max(paymentSlots/4, 1), SpareSlotCount: 2},
			statusLane:   {SlotCount: 1, AnonymousSlotCount: 1, SpareSlotCount: 2, CongestedIdleFactor: congestedIdleFactor},
			readLane:     {SlotCount: readSlots, AnonymousSlotCount: 1, SpareSlotCount: 1, IdleFactor: readIdleFactor, CongestedIdleFactor: congestedIdleFactor},
			blockLane:    {SlotCount: readSlots, AnonymousSlotCount: 1, SpareSlotCount: 1, IdleFactor: readIdleFactor, CongestedIdleFactor: congestedIdleFactor},
			archiveLane:  {SlotCount: 2, AnonymousSlotCount: 1, SpareSlotCount: 2},
			evidenceLane: {SlotCount: 2, AnonymousSlotCount: 2, AddressSlotCount: 1, SpareSlotCount: 1, IdleFactor: 1},
			// Once 64 submissions wait, the evidence service admits one only by ending a longer one.
			longVoteLane: {SlotCount: 48, AnonymousSlotCount: 32, AddressSlotCount: 4, SpareSlotCount: 8},
			voteLane:     {SlotCount: 24, AnonymousSlotCount: 16, AddressSlotCount: 4, SpareSlotCount: 8},
			// A preview holds the state's read lock, so a tenant can delay commits for 2% of the time at most, and all together for half.
			previewLane:    {SlotCount: 1, AnonymousSlotCount: 1, IdleFactor: 1, TenantIdleFactor: 49},
			replayLane:     {SlotCount: 1, AnonymousSlotCount: 1, CongestedIdleFactor: 1},
			connectionLane: {SlotCount: 1, AnonymousSlotCount: 1, SpareSlotCount: 1},
		},
	}
}

// shares is the arbiter of one listener, with what tells the operator who uses it. It is a prometheus.Collector.
type shares struct {
	*fairshare.Arbiter
	logger       *slog.Logger
	refusalCount *prometheus.CounterVec

	mutex    sync.Mutex
	logTimes map[string]time.Time
}

var (
	heldDescription = prometheus.NewDesc("zuvaro_api_held", "Bytes of memory, or connections, that a tenant holds.", []string{"tenant", "resource"}, nil)
	workDescription = prometheus.NewDesc("zuvaro_api_work_seconds_total", "Time for which a tenant has occupied slots.", []string{"tenant", "lane"}, nil)
)

func newShares(config ServerConfig) *shares {
	limit := syscall.Rlimit{Cur: 1024} // An error leaves this common limit.
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	shareConfig := newShareConfig(runtime.GOMAXPROCS(0), limit.Cur)
	shareConfig.IsCongested = config.IsCongested
	if config.IsFollower {
		for _, lane := range []fairshare.Lane{readLane, blockLane} {
			shareConfig.Lanes[lane].SlotCount, shareConfig.Lanes[lane].IdleFactor = max(runtime.GOMAXPROCS(0)/2, minFollowerReadSlots), 0
		}
	}
	if config.changeShares != nil {
		config.changeShares(&shareConfig)
	}
	s := &shares{
		Arbiter: fairshare.New(shareConfig), logger: config.Logger, logTimes: map[string]time.Time{},
		refusalCount: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "zuvaro_api_refusals_total", Help: "Calls and connections that were ended because a tenant exceeded its share.",
		}, []string{"tenant", "resource"}),
	}
	if config.Registerer != nil {
		config.Registerer.MustRegister(s, s.refusalCount)
	}
	return s
}

// reportRefusal records that tenant, at address, has exceeded its share of resource.
func (s *shares) reportRefusal(tenant, address, resource string) {
	s.refusalCount.WithLabelValues(tenant, resource).Inc()
	s.mutex.Lock()
	isDue := time.Since(s.logTimes[tenant]) >= refusalLogInterval
	if isDue {
		s.logTimes[tenant] = time.Now()
	}
	s.mutex.Unlock()
	if isDue && s.logger != nil {
		s.logger.Warn("an API caller exceeds its share", "tenant", tenant, "address", address, "resource", resource)
	}
}

// Describe implements prometheus.Collector.
func (s *shares) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- heldDescription
	descriptions <- workDescription
}

// Collect implements prometheus.Collector.
func (s *shares) Collect(samples chan<- prometheus.Metric) {
	for _, usage := range s.GetUsages() {
		for resource := range fairshare.ResourceCount {
			samples <- prometheus.MustNewConstMetric(heldDescription, prometheus.GaugeValue, float64(usage.Held[resource]), usage.Tenant, resource.String())
		}
		for lane, workTime := range usage.WorkTimes {
			samples <- prometheus.MustNewConstMetric(workDescription, prometheus.CounterValue, workTime.Seconds(), usage.Tenant, lanePolicies[lane].name)
		}
	}
}
