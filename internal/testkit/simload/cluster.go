// Package simload runs many production replicas under load on a simulated topology, and measures their latency and
// traffic. Without Options.CoresPerMachine work takes no simulated time, so the results show what the network and the protocol cost.
package simload

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/admission"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const dataDirectory = "/data"

// Options describe a deployment. Its firms and powers are those of the benchmark.
type Options struct {
	Seed     uint64
	Topology *simnet.Topology
	// Consecutive validators share a machine. The largest firms come first.
	ValidatorCount, ValidatorsPerMachine int
	// SpreadsFirms deals the validators to the machines in turn. Otherwise the firms fill the sites in order of power.
	SpreadsFirms  bool
	BlockInterval time.Duration
	Fault         Fault
	// CoresPerMachine, unless it is 0, makes signatures, rows and messages take processor time.
	CoresPerMachine int
	// PairingTime is the processor time of a check of consensus signatures. Each row takes that of ExtraRowCount further
	// ones, so that a small load can stand for one that is too large to simulate on many validators.
	PairingTime   time.Duration
	ExtraRowCount int
	// The last SlowMachineCount machines take four times as long.
	SlowMachineCount int
	// SkipsAdmission makes every entry node submit each batch at once, as a faulty one can.
	SkipsAdmission bool
	// GathersUngatedBatches makes such a node fill its bundles as the others do. Otherwise each batch has a bundle of its own.
	GathersUngatedBatches bool
}

// Node is one validator.
type Node struct {
	*replica.Replica
	Process  *simnet.Process
	Endpoint *simnet.Endpoint
	Firm     types.FirmID
	Fault    Fault

	// TakesNoLoad keeps Run from submitting batches to the node.
	TakesNoLoad bool
	// SkipsAdmission is Options.SkipsAdmission for this node.
	SkipsAdmission bool
	// pending holds the batches that were submitted here and have no confirm certificate here yet.
	pending []*submission
	// rowCount counts the rows that were submitted here.
	rowCount int
	// messageCount counts the messages sent and received.
	messageCount int
	pairingCount int
	// cpuTime is the processor time so far.
	cpuTime time.Duration
	entryState
}

// Cluster is a running deployment. Before Run, a test may stop or pause Nodes, and set Filter.
type Cluster struct {
	*simnet.Scheduler
	Network *simnet.Network
	Chain   *modelchain.Chain
	// Nodes is indexed by validator index, which is also the label of the endpoint.
	Nodes []*Node
	// Filter, if set, drops the messages for which it returns false.
	Filter func(*simnet.Message) bool

	// blockHashes holds the first commit of each height from 1.
	blockHashes           []types.Hash
	submissions           map[types.Hash]*submission
	referenceCount        uint64
	lookupCount           uint64
	keepsBacklog          bool
	failoverTimeout       time.Duration
	gathersUngatedBatches bool
	processors            map[int]*simnet.Processor
	outage                outage
	// report is nil outside the measured time of Run.
	report *Report
	err    error
}

// NewCluster starts the validators. It panics if one cannot open its empty disk.
func NewCluster(options Options) (*Cluster, error) {
	generated, err := devnet.GenerateValidators(options.ValidatorCount, options.Seed)
	if err != nil {
		return nil, err
	}
	parameters := types.NewDefaultParameters()
	parameters.BondPerPower, parameters.BlockIntervalMs = 0, uint64(options.BlockInterval.Milliseconds())
	if err := parameters.Validate(); err != nil {
		return nil, err
	}
	if options.Fault != NoFault && options.Fault != DroppingRelays && options.Fault != CensoringProposers {
		return nil, fmt.Errorf("options.Fault is %q, expected %q, %q or none", options.Fault, DroppingRelays, CensoringProposers)
	}
	if options.ValidatorsPerMachine < 1 {
		return nil, fmt.Errorf("ValidatorsPerMachine is %d, expected at least 1", options.ValidatorsPerMachine)
	}
	firms, powers := make([]types.FirmID, len(generated)), make([]types.Power, len(generated))
	for index, validator := range generated {
		if powers[index] = validator.Power; index > 0 {
			if firms[index] = firms[index-1]; validator.Firm != generated[index-1].Firm {
				firms[index]++
			}
		}
	}
	c := &Cluster{
		Scheduler: simnet.NewScheduler(options.Seed), submissions: map[types.Hash]*submission{}, processors: map[int]*simnet.Processor{},
		gathersUngatedBatches: options.GathersUngatedBatches,
		Chain:                 modelchain.NewWithFirms(firms, powers, accountsPerFirm*int(firms[len(firms)-1]+1), parameters),
	}
	c.Network = c.NewNetworkOn(options.Topology)
	c.Network.Intercept = c.interceptMessage
	for index, fault := range c.drawFaults(options.Fault, powers) {
		if c.startNode(index, firms[index], fault, options.getLocation(index)); options.CoresPerMachine > 0 {
			c.attachProcessor(c.Nodes[index], &options)
		}
		c.Nodes[index].SkipsAdmission = options.SkipsAdmission
	}
	for _, observer := range c.Nodes {
		for _, peer := range c.Nodes {
			if observer.Endpoint.IsConnected(peer.Endpoint.ID) {
				observer.HandleLinkChange(peer.Endpoint.ID, true)
			}
		}
	}
	return c, nil
}

func (o *Options) getMachineCount() int {
	return (o.ValidatorCount + o.ValidatorsPerMachine - 1) / o.ValidatorsPerMachine
}

func (o *Options) getLocation(index int) simnet.Location {
	machineCount := o.getMachineCount()
	if machine := index % machineCount; o.SpreadsFirms {
		return simnet.Location{Site: machine % len(o.Topology.RoundTrips), Machine: machine}
	}
	machine := index / o.ValidatorsPerMachine
	return simnet.Location{Site: machine * len(o.Topology.RoundTrips) / machineCount, Machine: machine}
}

func (c *Cluster) startNode(index int, firm types.FirmID, fault Fault, location simnet.Location) {
	nodeKey, disk, storeOptions := modelchain.GetNodeKey(index), crashfs.New(), store.Options{LogID: 1}
	started := &Node{Process: c.NewProcess(), Firm: firm, Fault: fault, entryState: entryState{lookups: map[uint64]*lookup{}}}
	started.gate = admission.NewGate(c.GetTime(), nodeKey.GetPublicKey(), &c.Chain.Genesis.Parameters)
	started.Endpoint = c.Network.Attach(started.Process, nodeKey.GetPublicKey())
	started.Endpoint.Label, started.Endpoint.Location = index, location
	if err := replica.CreateSignerRecord(disk, dataDirectory, storeOptions); err != nil {
		panic(fmt.Sprintf("cannot create the signer record of validator %d: %v", index, err))
	}
	config := replica.Config{
		Genesis: c.Chain.Genesis, Scheme: countingScheme{node: started}, NodeKey: nodeKey, ValidatorKey: modelscheme.Key(index),
		OpenAccountsFile: func() (io.ReadCloser, error) { return io.NopCloser(c.Chain.OpenAccountsFile()), nil },
		FS:               disk, DataDirectory: dataDirectory, Network: started.Endpoint, NewLoop: started.newLoop,
		Store: storeOptions, SnapshotInterval: 1 << 30,
	}
	binary.BigEndian.PutUint64(config.Seed[:], c.Random.Uint64())
	config.Hooks.OnCommit = func(result *chain.Result, certificate types.Certificate) {
		c.handleCommit(started, result, certificate)
	}
	config.Hooks.OnConfirm = func(height types.Height, _ types.Aggregate) { c.handleConfirm(started, height) }
	config.Hooks.OnHalt = func(cause error) { c.err = fmt.Errorf("validator %d halted: %w", index, cause) }
	started.Replica = modelchain.Must(replica.Open(config))
	for channel := range transport.ChannelCount {
		started.Endpoint.Handlers[channel] = func(peer transport.PeerID, payload []byte) { started.HandleMessage(peer, channel, payload) }
	}
	started.Endpoint.Handlers[transport.References] = func(peer transport.PeerID, payload []byte) { c.handleLookupMessage(started, peer, payload) }
	c.Nodes = append(c.Nodes, started)
}

func (c *Cluster) interceptMessage(message *simnet.Message) bool {
	if c.Nodes[message.From.Label].dropsMessage(message) {
		return false
	}
	if c.crossesCut(message) {
		c.Network.OpenPath(message)
		return false
	}
	if c.chargeMessage(message); c.report != nil {
		c.report.addMessage(message)
	}
	return c.Filter == nil || c.Filter(message)
}
