package devnet

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
)

// discardLateSignerRecords removes the signer record of each named node that has never run, if a node on
// another host has already committed a block. Init derives the keys from a seed, so on a replaced machine
// it gives a new record to a key that has signed. Without a record the node rejoins as after a lost disk.
func (d *Devnet) discardLateSignerRecords(ctx context.Context, names []string) error {
	var unusedNames, otherNames []string
	hosts := map[string]bool{}
	for _, member := range d.Nodes {
		if member.UsesTLS && slices.Contains(names, member.Name) && d.hasNeverRun(member.Name) {
			unusedNames, hosts[member.Host] = append(unusedNames, member.Name), true
		}
	}
	for _, member := range d.Nodes {
		if len(unusedNames) > 0 && !hosts[member.Host] {
			otherNames, hosts[member.Host] = append(otherNames, member.Name), true
		}
	}
	if len(otherNames) == 0 {
		return nil
	}
	c, err := d.NewClient(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	if slices.ContainsFunc(d.QueryStatuses(ctx, c, otherNames...), func(status NodeStatus) bool { return status.Response.GetHeight() > 0 }) {
		return d.Wipe(unusedNames...)
	}
	return nil
}

// hasNeverRun reports whether the node's data directory holds only what Init wrote.
func (d *Devnet) hasNeverRun(name string) bool {
	if _, err := os.Stat(d.GetLogPath(name)); !errors.Is(err, os.ErrNotExist) {
		return false
	}
	return node.HasUnusedSignerRecord(filepath.Join(d.GetHomeDirectory(name), config.NewDefault().DataDirectory))
}
