// Package simulator runs production replicas on simulated loops, links, clocks and disks, injects
// faults, and checks every promise of docs/guarantees.md. A seed determines a run exactly.
package simulator

import (
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	accountsPerFirm = 2
	// maxEventCount ends a run whose nodes exchange messages without end. Typical runs have under 100,000 events.
	maxEventCount = 20_000_000
)

// clusterConfig is what is fixed for a whole run. Identity i has the keys modelscheme.Key(i) and
// modelchain.GetNodeKey(i); the identities of the genesis validators come first.
type clusterConfig struct {
	// hasVoteGroups makes the validators vote as those of a large set do.
	hasVoteGroups bool
	powers        []types.Power
	// byzantine lists the identities that the adversary operates, and twinned those that run two replicas.
	byzantine, twinned []int
	// candidateCount identities have a consensus key but no seat at genesis; followerCount have no key.
	candidateCount, followerCount    int
	parameters                       types.Parameters
	snapshotInterval                 types.Height
	stateSyncLag                     types.Height
	segmentBytes, snapshotChunkBytes int64
	hasRestartSnapshots              bool
	// diskAuditRate is the share of votes and acknowledgements for which the disks are inspected.
	diskAuditRate float64
	// isOnlyNamingChecked excuses every halt, because a faulty quorum can give a node any history.
	isOnlyNamingChecked bool
	// protocol is 0 for that of a new genesis.
	protocol types.ProtocolVersion
}

// keySet is a set of identities.
type keySet uint64

func newKeySet(identities ...int) (set keySet) {
	for _, identity := range identities {
		set |= 1 << identity
	}
	return set
}

func (s keySet) contains(identity int) bool { return s&(1<<identity) != 0 }

func (s keySet) getKeys() (keys []modelscheme.Key) {
	for identity := 0; s>>identity != 0; identity++ {
		if s.contains(identity) {
			keys = append(keys, modelscheme.Key(identity))
		}
	}
	return keys
}

func (s keySet) sumPower(validators *types.ValidatorSet) (power types.Power) {
	for identity := 0; s>>identity != 0; identity++ {
		if !s.contains(identity) {
			continue
		}
		if index, isMember := validators.FindPublicKey(modelscheme.Key(identity).GetPublicKey()); isMember {
			power += validators.GetValidator(index).Power
		}
	}
	return power
}

// cluster is one simulated deployment with its checkers.
type cluster struct {
	*simnet.Scheduler
	config  clusterConfig
	chain   *modelchain.Chain
	network *simnet.Network
	// nodes is indexed by endpoint label: first one node for each identity, then the second twins.
	nodes []*node
	// faultyKeys are the byzantine and twinned identities.
	faultyKeys          keySet
	isBeyondFaultBudget bool
	// plannedSets are the validator sets in which the fault budget must hold.
	plannedSets []*types.ValidatorSet
	links       [][]linkState
	// filterMessage, if set, drops the messages for which it returns false.
	filterMessage func(*simnet.Message) bool
	// beforeStart, if set, runs before a node opens its disk.
	beforeStart func(*node)

	adversary *adversary
	workload  *workload
	votes     voteAudit
	commits   commitAudit
	offenses  offenseAudit
	pace      paceAudit
	inclusion inclusionAudit
	// complainers is nil unless the links are timely.
	complainers map[complaintKey]keySet

	trace io.Writer
	// digest folds every message with its time, so that two runs can be compared.
	digest    uint64
	violation error
	// counts holds how often each fault and each notable condition occurred.
	counts map[string]int
}

func newCluster(scheduler *simnet.Scheduler, config clusterConfig, trace io.Writer) *cluster {
	c := &cluster{
		Scheduler: scheduler, config: config, trace: trace, counts: map[string]int{}, network: scheduler.NewNetwork(),
		chain:      modelchain.New(config.powers, accountsPerFirm*len(config.powers), config.parameters),
		faultyKeys: newKeySet(config.byzantine...) | newKeySet(config.twinned...),
		votes:      newVoteAudit(), commits: newCommitAudit(), offenses: newOffenseAudit(),
	}
	if config.protocol != 0 {
		c.chain.Genesis.Version = uint8(config.protocol)
		c.chain.ID = c.chain.Genesis.GetChainID()
	}
	c.plannedSets = []*types.ValidatorSet{c.chain.Genesis.Validators}
	c.isBeyondFaultBudget = !c.isWithinFaultBudget(c.faultyKeys)
	keyCount := len(config.powers) + config.candidateCount
	for identity := range keyCount + config.followerCount {
		c.addNode(identity, identity < keyCount)
	}
	for _, identity := range config.twinned {
		c.addNode(identity, true)
	}
	for range c.nodes {
		c.links = append(c.links, make([]linkState, len(c.nodes)))
	}
	c.network.IsLinkDown = func(from, to *simnet.Endpoint) bool { return c.links[from.Label][to.Label] == linkDown }
	c.network.Intercept = c.interceptMessage
	c.adversary, c.workload = newAdversary(c), &workload{cluster: c}
	return c
}

// isWithinFaultBudget reports whether keys hold less than a third of the power of every planned set.
func (c *cluster) isWithinFaultBudget(keys keySet) bool {
	return !slices.ContainsFunc(c.plannedSets, func(validators *types.ValidatorSet) bool {
		return 3*keys.sumPower(validators) >= validators.GetTotalPower()
	})
}

// canFork reports whether the faulty validators hold a third of the power, so that only the promises
// about evidence apply.
func (c *cluster) canFork() bool { return c.isBeyondFaultBudget }

// getHonestNodes omits the retired ones.
func (c *cluster) getHonestNodes() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(candidate *node) bool { return !candidate.isHonest() || candidate.isRetired })
}

// findNode returns the first node with peerID.
func (c *cluster) findNode(peerID transport.PeerID) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(candidate *node) bool { return candidate.peerID == peerID })]
}

func (c *cluster) getRunningKeys() (keys keySet) {
	for _, candidate := range c.nodes {
		if candidate.isRunning() {
			keys |= newKeySet(candidate.identity)
		}
	}
	return keys
}

func (c *cluster) startAll() {
	for _, stopped := range c.nodes {
		stopped.start()
	}
}

func (c *cluster) interceptMessage(message *simnet.Message) bool {
	const prime = 1099511628211
	route := uint64(message.From.Label<<8 | message.To.Label)
	c.digest = (c.digest*prime ^ uint64(c.GetTime()) ^ route<<48) * prime
	c.digest ^= uint64(crc32.ChecksumIEEE(message.Payload))
	isDelivered := c.links[message.From.Label][message.To.Label] == linkUp && (c.filterMessage == nil || c.filterMessage(message))
	if c.trace != nil {
		c.traceMessage(message, isDelivered)
	}
	if isDelivered {
		c.recordFaultyProposal(message)
		c.adversary.handleTraffic(message)
	}
	return isDelivered
}

// fail records the first broken promise, which ends the run.
func (c *cluster) fail(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf("at %v: %w", c.GetTime(), fmt.Errorf(format, arguments...))
		c.tracef("VIOLATION %v", c.violation)
	}
}

// runUntil is RunUntil that also stops at a violation, and then reports false.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	return c.RunUntil(timeout, func() bool {
		if c.GetEventCount() > maxEventCount {
			c.fail("more than %d events: nodes exchange messages without end", maxEventCount)
		}
		return c.violation != nil || isDone()
	}) && c.violation == nil
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

// drawChance reports true with the given probability.
func (c *cluster) drawChance(probability float64) bool { return c.Random.Float64() < probability }

func drawElement[T any](scheduler *simnet.Scheduler, elements ...T) T {
	return elements[scheduler.Random.IntN(len(elements))]
}
