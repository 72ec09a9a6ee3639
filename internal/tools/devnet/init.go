package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	loopbackHost = "127.0.0.1"
	// With fewer than minValidatorsPerIndexingFirm validators a firm, every node indexes every firm.
	// Otherwise the loss of a small minority could take all copies of a firm's index, and stop its payments.
	minValidatorsPerIndexingFirm = 4
	// maxConcurrency bounds the nodes that are initialized, started or queried at once.
	maxConcurrency = 32
)

// InitOptions describes a new devnet.
type InitOptions struct {
	Validators []tablefile.Validator
	// Accounts are the opening balances; nil selects three sample accounts for each firm.
	Accounts []tablefile.Account
	// BICs, by firm name, and DefaultAccounts are those of the genesis.
	BICs            map[string]string
	DefaultAccounts []types.AccountID
	// Assets are declared in addition to those of Accounts.
	Assets     []types.Asset
	Parameters types.Parameters
	// Hosts are the machines that the firms are spread over; empty selects loopback without TLS.
	Hosts []string
	// SplitsFirms puts the validators of each firm at even distances in Hosts, instead of on one host.
	SplitsFirms bool
	// HasPublicMetrics opens the unauthenticated operator listeners to the other Hosts, instead of loopback only.
	HasPublicMetrics bool
	// BasePort is the first of three ports for each node; 0 selects a free range, or 7400 with Hosts.
	BasePort int
	// Seed derives every key, so equal options give equal genesis files; "" selects random keys.
	Seed    string
	Archive ArchiveOptions
	// Overrides are applied to every node's config.toml, as in config.Config.ApplyOverride.
	Overrides []string
}

// Init writes a new devnet to directory. It replaces no file, and after an error it leaves none behind.
func Init(directory string, options InitOptions) error {
	if Exists(directory) {
		return fmt.Errorf("%s already holds a devnet; start it with devnet up, or choose another directory", directory)
	}
	for _, name := range createdNames {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("%s holds %s but no devnet; remove it, or choose another directory", directory, name)
		}
	}
	nodes, err := placeNodes(options)
	if err != nil {
		return err
	}
	founding := &founding{directory: directory, options: options, nodes: nodes, secrets: newSecretSource(options.Seed)}
	if err = founding.writeFiles(); err != nil {
		for _, name := range createdNames {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
		}
	}
	return err
}

// founding is the state of one Init.
type founding struct {
	directory string
	options   InitOptions
	nodes     []Node
	secrets   secretSource
	// firms lists the firms with validators, then those with accounts only.
	firms              []string
	validatorFirmCount int
	genesis            *types.Genesis
	// authority is nil on loopback.
	authority *certificateAuthority
}

func (f *founding) writeFiles() (err error) {
	if err := os.MkdirAll(f.getPath(keysDirectoryName), 0o700); err != nil {
		return err
	}
	if err := f.writeGenesis(); err != nil {
		return err
	}
	if len(f.options.Hosts) > 0 {
		if f.authority, err = newCertificateAuthority(f.secrets); err != nil {
			return err
		}
		if err := f.authority.writeCertificate(f.getPath(AuthorityFileName)); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for _, member := range f.nodes {
		group.Go(func() error { return f.writeHome(member) })
	}
	group.Go(f.writeClientFiles)
	if err := group.Wait(); err != nil {
		return err
	}
	// The manifest is last: a directory that has it is complete.
	return writeJSON(f.getPath(manifestFileName), manifest{manifestVersion, f.nodes})
}

func (f *founding) getPath(names ...string) string {
	return filepath.Join(append([]string{f.directory}, names...)...)
}

func (f *founding) writeHome(member Node) error {
	home := getHomeDirectory(f.directory, member.Name)
	if err := os.MkdirAll(home, 0o700); err != nil {
		return err
	}
	nodeConfig := config.NewValidatorDefault(member.Name)
	if err := f.configureArchive(&nodeConfig, member); err != nil {
		return err
	}
	nodeConfig.Peer.ListenAddress = getListenAddress(member.PeerAddress)
	nodeConfig.API.ListenAddress = getListenAddress(member.APIAddress)
	nodeConfig.Metrics.ListenAddress = getListenAddress(member.MetricsAddress)
	nodeConfig.Index.AllFirms = len(f.nodes) < minValidatorsPerIndexingFirm*f.validatorFirmCount
	if f.authority != nil {
		nodeConfig.API.TLSCertificateFile, nodeConfig.API.TLSKeyFile = "api.crt", "api.key"
		if err := f.authority.issueCertificate(member, filepath.Join(home, "api.crt"), filepath.Join(home, "api.key")); err != nil {
			return err
		}
	}
	for _, override := range f.options.Overrides {
		if err := nodeConfig.ApplyOverride(override); err != nil {
			return err
		}
	}
	if err := nodeConfig.WriteFile(filepath.Join(home, config.FileName)); err != nil {
		return err
	}
	return errors.Join(
		// Hard links save disk space only: each node reads and verifies the files itself.
		os.Link(f.getPath(GenesisFileName), filepath.Join(home, GenesisFileName)),
		os.Link(f.getPath(accountsFileName), filepath.Join(home, accountsFileName)),
		keyfile.Write(filepath.Join(home, nodeConfig.NodeKeyFile), keyfile.Ed25519, f.secrets.deriveNodeSeed(member.Name)),
		keyfile.Write(filepath.Join(home, nodeConfig.ValidatorKeyFile), keyfile.BLS, f.secrets.deriveValidatorSeed(member.Name)),
		f.prepareFirstStart(filepath.Join(home, nodeConfig.DataDirectory)),
	)
}

// placeNodes gives each validator its host and ports. All validators of a firm share a host, unless there
// are more hosts than firms or options.SplitsFirms is set.
func placeNodes(options InitOptions) ([]Node, error) {
	hosts, basePort, portCount := options.Hosts, options.BasePort, portsPerNode*len(options.Validators)
	var err error
	switch {
	case basePort == 0 && len(hosts) > 0:
		basePort = defaultBasePort
	case basePort == 0:
		basePort, err = ReservePorts(portCount)
	case basePort < 1 || basePort+portCount > 1<<16:
		err = fmt.Errorf("base port is %d, expected 1 to %d for %d ports", basePort, 1<<16-portCount, portCount)
	case len(hosts) == 0:
		err = checkPortsAreFree(basePort, portCount)
	}
	if err != nil {
		return nil, err
	}
	if slices.Contains(hosts, "") {
		return nil, fmt.Errorf("hosts %q include an empty name", hosts)
	}
	if len(hosts) == 0 {
		hosts = []string{loopbackHost}
	}
	firms := listFirms(options.Validators)
	validatorCounts, placedCounts := map[string]int{}, map[string]int{}
	for _, validator := range options.Validators {
		validatorCounts[validator.Firm]++
	}
	nodes := make([]Node, len(options.Validators))
	for index, validator := range options.Validators {
		hostIndex := slices.Index(firms, validator.Firm)
		if options.SplitsFirms {
			hostIndex += placedCounts[validator.Firm] * len(hosts) / min(validatorCounts[validator.Firm], len(hosts))
			placedCounts[validator.Firm]++
		} else if len(hosts) > len(firms) {
			hostIndex = index * len(hosts) / len(nodes)
		}
		host := hosts[hostIndex%len(hosts)]
		metricsHost := "127.0.0.1"
		if options.HasPublicMetrics {
			metricsHost = host
		}
		getAddress := func(host string, offset int) string {
			return net.JoinHostPort(host, strconv.Itoa(basePort+portsPerNode*index+offset))
		}
		nodes[index] = Node{
			Validator: validator, Host: host, UsesTLS: len(options.Hosts) > 0,
			PeerAddress: getAddress(host, 0), APIAddress: getAddress(host, 1), MetricsAddress: getAddress(metricsHost, 2),
		}
	}
	return nodes, nil
}

// listFirms returns the validators' firms in order of first appearance.
func listFirms(validators []tablefile.Validator) []string {
	var firms []string
	for _, validator := range validators {
		if !slices.Contains(firms, validator.Firm) {
			firms = append(firms, validator.Firm)
		}
	}
	return firms
}

// getListenAddress keeps a loopback address, and otherwise listens on every interface.
func getListenAddress(address string) string {
	if config.IsLoopbackAddress(address) {
		return address
	}
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort("0.0.0.0", port)
}

func writeJSON(path string, value any) error {
	return writeFile(path, 0o644, func(output io.Writer) error {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
}

// writeFile creates path and syncs it, because nodes must restart from these files after a power loss.
func writeFile(path string, permissions os.FileMode, writeContent func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	if err != nil {
		return err
	}
	return errors.Join(writeContent(file), file.Sync(), file.Close())
}
