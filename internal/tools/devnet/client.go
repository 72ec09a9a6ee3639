package devnet

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// statusTimeout bounds one status request, so that a paused node delays nobody for long.
const statusTimeout = 2 * time.Second

// writeClientFiles writes the firms' keys, the auditor's key, and a client config that holds them all.
func (f *founding) writeClientFiles() error {
	file := client.ConfigFile{GenesisPath: GenesisFileName}
	if f.authority != nil {
		file.CAPath = AuthorityFileName
	}
	for _, member := range f.nodes {
		file.Endpoints = append(file.Endpoints, client.Endpoint{URL: member.GetAPIURL(), Firm: member.Firm, TrustedBy: []string{client.AnyFirm}})
	}
	for _, firm := range f.firms {
		path := filepath.Join(keysDirectoryName, firm+".key")
		if err := keyfile.Write(f.getPath(path), keyfile.Ed25519, f.secrets.deriveFirmKey(firm).GetSeed()); err != nil {
			return err
		}
		file.Keys = append(file.Keys, client.KeyFile{Firm: firm, Path: path})
	}
	file.Keys = append(file.Keys, client.KeyFile{Path: auditorKeyFileName})
	return errors.Join(
		keyfile.Write(f.getPath(auditorKeyFileName), keyfile.Ed25519, f.secrets.deriveAuditorKey().GetSeed()),
		file.Save(f.getPath(ClientConfigFileName)),
	)
}

// NewClient returns a client with every endpoint and every firm's key. The caller must close it.
func (d *Devnet) NewClient(options client.Options) (*client.Client, error) {
	clientConfig, err := client.LoadConfig(filepath.Join(d.Directory, ClientConfigFileName))
	if err != nil {
		return nil, err
	}
	return client.New(clientConfig, options)
}

// NodeStatus is one node's answer to a status request.
type NodeStatus struct {
	Node
	// Response is nil exactly if Err is set.
	Response *zuvarov1.GetStatusResponse
	Err      error
}

// QueryStatuses asks the named nodes for their status through a client from NewClient.
func (d *Devnet) QueryStatuses(ctx context.Context, c *client.Client, names ...string) []NodeStatus {
	chainID, statuses := d.Genesis.GetChainID().String(), make([]NodeStatus, len(names))
	var group errgroup.Group
	group.SetLimit(8 * maxConcurrency)
	for index, name := range names {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			status := &statuses[index]
			if status.Node, status.Err = d.FindNode(name); status.Err == nil {
				status.Response, status.Err = c.GetStatus(ctx, status.GetAPIURL())
			}
			if status.Err == nil && status.Response.GetChainId() != chainID {
				status.Response, status.Err = nil, fmt.Errorf("%s belongs to a node of another chain", status.APIAddress)
			}
			return nil
		})
	}
	_ = group.Wait() // The errors are in statuses.
	return statuses
}

// WaitUntilServing waits until each of the nodes answers a status request.
func (d *Devnet) WaitUntilServing(ctx context.Context, timeout time.Duration, names ...string) error {
	return d.waitForNodes(ctx, timeout, names, func(status NodeStatus) error { return status.Err })
}

// WaitUntilCommitting waits until each of the nodes is ready and has committed a further block.
func (d *Devnet) WaitUntilCommitting(ctx context.Context, timeout time.Duration, names ...string) error {
	firstHeights := map[string]uint64{}
	return d.waitForNodes(ctx, timeout, names, func(status NodeStatus) error {
		if status.Err != nil {
			return status.Err
		}
		if !status.Response.GetIsReady() {
			return errors.New(status.Response.GetNotReadyReason())
		}
		height := status.Response.GetHeight()
		if _, isKnown := firstHeights[status.Name]; !isKnown {
			firstHeights[status.Name] = height
		}
		if height == firstHeights[status.Name] {
			return fmt.Errorf("no block after height %d", height)
		}
		return nil
	})
}

// waitForNodes polls until check has accepted every node. It fails at once if a local node's process exits.
func (d *Devnet) waitForNodes(ctx context.Context, timeout time.Duration, names []string, check func(NodeStatus) error) error {
	c, err := d.NewClient(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	var lastCause, exitErr error
	err = waitUntil(ctx, timeout, func() bool {
		statuses := d.QueryStatuses(ctx, c, names...)
		names = nil
		for _, status := range statuses {
			cause := check(status)
			if cause == nil {
				continue
			}
			names, lastCause = append(names, status.Name), fmt.Errorf("%s: %w", status.Name, cause)
			if p := (process{d.GetHomeDirectory(status.Name)}); p.hasExited() {
				exitErr = fmt.Errorf("%s is not running; %s ends with:\n%s", status.Name, p.getLogPath(), p.readLogTail())
			}
		}
		return len(names) == 0 || exitErr != nil
	})
	if err != nil {
		return fmt.Errorf("wait %v for %d nodes: %w; %w", timeout, len(names), err, lastCause)
	}
	return exitErr
}
