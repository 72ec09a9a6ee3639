// Package devnet creates and controls a development cluster, one process for each validator. Faults are
// injected from outside, by signals and relays; the node holds no fault code.
package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The files of a devnet directory.
const (
	GenesisFileName = "genesis.json"
	// ClientConfigFileName configures a client with every endpoint and every firm's key.
	ClientConfigFileName = "client.toml"
	// AuthorityFileName is the certificate that API clients trust. It exists only with hosts.
	AuthorityFileName = "authority.crt"

	manifestFileName   = "devnet.json"
	accountsFileName   = "accounts.bin"
	auditorKeyFileName = "auditor.key"
	keysDirectoryName  = "keys"
	nodesDirectoryName = "nodes"
)

const (
	manifestVersion = 1
	// shutdownTimeout is how long a node has to exit after a signal.
	shutdownTimeout = 30 * time.Second
)

// createdNames lists everything that Init creates in a devnet directory.
var createdNames = []string{
	manifestFileName, GenesisFileName, ClientConfigFileName, AuthorityFileName, accountsFileName,
	auditorKeyFileName, keysDirectoryName, nodesDirectoryName,
}

type manifest struct {
	Version int    `json:"version"`
	Nodes   []Node `json:"nodes"`
}

// Node is one validator of a devnet with the addresses at which others reach it.
type Node struct {
	tablefile.Validator
	Host           string `json:"host"`
	PeerAddress    string `json:"peer_address"`
	APIAddress     string `json:"api_address"`
	MetricsAddress string `json:"metrics_address"`
	UsesTLS        bool   `json:"uses_tls"`
}

// GetAPIURL returns the base URL of the node's API.
func (n Node) GetAPIURL() string {
	if n.UsesTLS {
		return "https://" + n.APIAddress
	}
	return "http://" + n.APIAddress
}

// LaunchOptions says how Start runs node processes.
type LaunchOptions struct {
	// Executable is run as "Executable node --home DIRECTORY"; "" selects the current program.
	Executable string
	// IsDetached lets the nodes outlive this process.
	IsDetached bool
	// Environment holds further NAME=VALUE entries; they take precedence.
	Environment []string
	// Overrides are passed to each node as --set arguments.
	Overrides []string
	// PreviousBinary, if set, is passed to each node as --previous-binary.
	PreviousBinary string
}

// Devnet controls the cluster in one directory. Its methods take node names and are safe for concurrent use,
// except PlanPartitions.
type Devnet struct {
	Directory string
	Nodes     []Node
	Genesis   *types.Genesis

	options    LaunchOptions
	partitions *partitionPlan
}

// Exists reports whether Init completed in directory.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, manifestFileName))
	return err == nil
}

// Open loads the devnet in directory. It starts nothing.
func Open(directory string, options LaunchOptions) (*Devnet, error) {
	if !Exists(directory) {
		return nil, fmt.Errorf("%s holds no devnet; create one with: zuvaro devnet up --dir %s", directory, directory)
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if err != nil {
		return nil, err
	}
	var stored manifest
	if err := types.DecodeJSON(text, &stored); err != nil || stored.Version != manifestVersion || len(stored.Nodes) == 0 {
		return nil, errors.Join(fmt.Errorf("%s in %s is not a manifest of version %d", manifestFileName, directory, manifestVersion), err)
	}
	genesis, err := config.ReadGenesis(filepath.Join(directory, GenesisFileName))
	if err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	return &Devnet{Directory: directory, Nodes: stored.Nodes, Genesis: genesis, options: options, partitions: &partitionPlan{}}, nil
}

// ListNames returns the names of the nodes on host, or of all nodes if host is "".
func (d *Devnet) ListNames(host string) []string {
	var names []string
	for _, node := range d.Nodes {
		if host == "" || node.Host == host {
			names = append(names, node.Name)
		}
	}
	return names
}

// FindNode returns the node with name.
func (d *Devnet) FindNode(name string) (Node, error) {
	index := slices.IndexFunc(d.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return Node{}, fmt.Errorf("the devnet has no validator %q", name)
	}
	return d.Nodes[index], nil
}

// GetHomeDirectory returns the home directory of a node.
func (d *Devnet) GetHomeDirectory(name string) string { return getHomeDirectory(d.Directory, name) }

func getHomeDirectory(directory, name string) string {
	return filepath.Join(directory, nodesDirectoryName, name)
}

// GetPID returns the PID of a node that runs on this machine, or 0.
func (d *Devnet) GetPID(name string) int { return process{d.GetHomeDirectory(name)}.getPID() }

// GetLogPath returns the file that receives a node's output.
func (d *Devnet) GetLogPath(name string) string {
	return process{d.GetHomeDirectory(name)}.getLogPath()
}

// ReadLogTail returns the last lines that a node logged.
func (d *Devnet) ReadLogTail(name string) string {
	return process{d.GetHomeDirectory(name)}.readLogTail()
}

// Start starts those of the nodes that do not run. It does not wait for them.
func (d *Devnet) Start(ctx context.Context, names ...string) error {
	return d.applyToNodes(names, func(node Node, p process) error {
		if p.getPID() != 0 {
			return nil
		}
		if err := d.adoptCopiedMark(p.homeDirectory); err != nil {
			return err
		}
		command := exec.Command(d.options.Executable, "node", "--home", p.homeDirectory)
		for _, override := range slices.Concat(d.options.Overrides, d.partitions.getOverrides(node.Name)) {
			command.Args = append(command.Args, "--set", override)
		}
		if d.options.PreviousBinary != "" {
			command.Args = append(command.Args, "--previous-binary", d.options.PreviousBinary)
		}
		threadCount := getThreadCount(runtime.GOMAXPROCS(0), len(d.ListNames(node.Host)))
		command.Env = slices.Concat(os.Environ(), []string{"GOMAXPROCS=" + strconv.Itoa(threadCount)}, d.options.Environment)
		if threadCount == 1 { // The machine is crowded; see journal/baseline.md.
			restoreScheduling := setBatchScheduling()
			defer restoreScheduling()
		}
		return p.start(ctx, command, d.options.IsDetached)
	})
}

// Stop shuts the nodes down cleanly, and kills those that do not exit in time.
func (d *Devnet) Stop(ctx context.Context, names ...string) error {
	if err := errors.Join(d.signalNodes(names, syscall.SIGTERM), d.Resume(names...)); err != nil {
		return err
	}
	if d.waitForExit(ctx, names) == nil {
		return nil
	}
	return d.Kill(ctx, names...)
}

// Kill sends SIGKILL to all the nodes, then waits until they are gone.
func (d *Devnet) Kill(ctx context.Context, names ...string) error {
	if err := d.signalNodes(names, syscall.SIGKILL); err != nil {
		return err
	}
	return d.waitForExit(ctx, names)
}

// Restart kills those of the nodes that run, and starts all of them.
func (d *Devnet) Restart(ctx context.Context, names ...string) error {
	if err := d.Kill(ctx, names...); err != nil {
		return err
	}
	return d.Start(ctx, names...)
}

// Pause freezes the nodes with SIGSTOP.
func (d *Devnet) Pause(names ...string) error { return d.signalNodes(names, syscall.SIGSTOP) }

// Resume continues paused nodes.
func (d *Devnet) Resume(names ...string) error { return d.signalNodes(names, syscall.SIGCONT) }

// Wipe erases the data directories of stopped nodes, and keeps their keys.
func (d *Devnet) Wipe(names ...string) error {
	if index := slices.IndexFunc(names, func(name string) bool { return d.GetPID(name) != 0 }); index >= 0 {
		return fmt.Errorf("%s is running; kill it before wiping it", names[index])
	}
	return d.applyToNodes(names, func(_ Node, p process) error {
		return os.RemoveAll(filepath.Join(p.homeDirectory, config.NewDefault().DataDirectory))
	})
}

// PlanPartitions opens relays for the links that any of the partitions cuts; each partition lists one side.
// It must precede Start. The relays end with Close or with this process.
func (d *Devnet) PlanPartitions(partitions [][]string) error {
	plan, err := newPartitionPlan(d.Nodes, partitions)
	if err != nil {
		return err
	}
	d.partitions.close()
	d.partitions = plan
	return nil
}

// Partition cuts the peer links between the nodes and all others, and replaces any earlier partition.
// The API of every node stays reachable.
func (d *Devnet) Partition(names ...string) error { return d.partitions.apply(names) }

// Heal ends the partition.
func (d *Devnet) Heal() error { return d.partitions.apply(nil) }

// Close kills every node and closes the relays. It is for the process that owns a temporary devnet.
func (d *Devnet) Close() error {
	defer d.partitions.close()
	return d.Kill(context.Background(), d.ListNames("")...)
}

// Remove deletes the files of a closed devnet. It first moves the nodes' logs and the genesis file to
// archiveDirectory.
func (d *Devnet) Remove(archiveDirectory string) error {
	if err := os.MkdirAll(archiveDirectory, 0o755); err != nil {
		return err
	}
	for _, node := range d.Nodes {
		err := os.Rename(d.GetLogPath(node.Name), filepath.Join(archiveDirectory, node.Name+".log"))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	if err := os.Rename(filepath.Join(d.Directory, GenesisFileName), filepath.Join(archiveDirectory, GenesisFileName)); err != nil {
		return err
	}
	return os.RemoveAll(d.Directory)
}

func (d *Devnet) signalNodes(names []string, signal syscall.Signal) error {
	return d.applyToNodes(names, func(_ Node, p process) error { return p.sendSignal(signal) })
}

func (d *Devnet) waitForExit(ctx context.Context, names []string) error {
	err := waitUntil(ctx, shutdownTimeout, func() bool {
		names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return d.GetPID(name) == 0 })
		return len(names) == 0
	})
	if err != nil {
		return fmt.Errorf("wait for %v to exit: %w", names, err)
	}
	return nil
}

// applyToNodes runs action on the nodes concurrently, and on none if a name is unknown.
func (d *Devnet) applyToNodes(names []string, action func(Node, process) error) error {
	nodes := make([]Node, len(names))
	for index, name := range names {
		var err error
		if nodes[index], err = d.FindNode(name); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for _, node := range nodes {
		group.Go(func() error {
			if err := action(node, process{d.GetHomeDirectory(node.Name)}); err != nil {
				return fmt.Errorf("%s: %w", node.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// getThreadCount returns GOMAXPROCS for each of nodeCount nodes that share coreCount cores. Twice a node's
// share absorbs bursts; more only adds scheduler and collector threads. On a crowded machine even a second
// thread costs more in context switches than it gains (journal/baseline.md).
func getThreadCount(coreCount, nodeCount int) int {
	const crowdedNodesPerCore = 4
	if nodeCount > crowdedNodesPerCore*coreCount {
		return 1
	}
	return max(2, min(coreCount, 2*coreCount/nodeCount))
}
