package client_test

import (
	"cmp"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// A batch outlives any test with longWindow, and expires within half a second with shortWindow.
const (
	longWindow  = 4096
	shortWindow = 16
)

// fixture is a fake chain with one node for each firm. Every firm trusts every node.
type fixture struct {
	*fakeChain
	t     *testing.T
	nodes []*fakeNode
}

func newFixture(t *testing.T, referenceWindow uint64) *fixture {
	return newFixtureOn(t, newFakeChain(t, referenceWindow))
}

func newFixtureOn(t *testing.T, chain *fakeChain) *fixture {
	f := &fixture{t: t, fakeChain: chain}
	for range proofchain.FirmCount {
		f.nodes = append(f.nodes, newFakeNode(t, f.fakeChain))
	}
	return f
}

func (f *fixture) newConfig(firms ...types.FirmID) client.Config {
	config := client.Config{Genesis: f.chain.Genesis}
	for index, node := range f.nodes {
		endpoint := client.Endpoint{URL: node.server.URL, Firm: proofchain.GetFirmName(types.FirmID(index)), TrustedBy: []string{client.AnyFirm}}
		config.Endpoints = append(config.Endpoints, endpoint)
	}
	for _, firm := range firms {
		config.Keys = append(config.Keys, client.FirmKey{Firm: proofchain.GetFirmName(firm), PrivateKey: proofchain.GetFirmKey(firm)})
	}
	return config
}

func (f *fixture) openClient(config client.Config, options client.Options) *client.Client {
	f.t.Helper()
	if options.Timeout == 0 {
		options.Timeout = 30 * time.Second
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	c, err := client.New(config, options)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (f *fixture) newClient(firms ...types.FirmID) *client.Client {
	return f.openClient(f.newConfig(firms...), client.Options{})
}

// setFaults applies faults to the nodes at indexes, or to all without indexes.
func (f *fixture) setFaults(faults nodeFaults, indexes ...int) {
	if len(indexes) == 0 {
		indexes = []int{0, 1, 2, 3}
	}
	for _, index := range indexes {
		f.nodes[index].faults.Store(&faults)
	}
}

func newRow(firm types.FirmID, reference string, amount types.Amount) client.Transfer {
	return client.Transfer{Firm: proofchain.GetFirmName(firm), Transfer: proofchain.NewOutcome(reference, amount).Transfer}
}

func newRows(firm types.FirmID, prefix string, count int) (rows []client.Transfer) {
	for index := range count {
		rows = append(rows, newRow(firm, fmt.Sprint(prefix, index), 1))
	}
	return rows
}

// settle submits rows as one transfer or group.
func (f *fixture) settle(c *client.Client, rows ...client.Transfer) []client.Result {
	f.t.Helper()
	results, err := c.Settle(f.t.Context(), rows...)
	if err != nil {
		f.t.Fatal(err)
	}
	return results
}

// submitEach submits independent rows. Their results are valid after Flush or Close.
func (f *fixture) submitEach(c *client.Client, rows []client.Transfer) []client.Result {
	results := make([]client.Result, len(rows))
	for index := range rows {
		if err := c.Submit(f.t.Context(), rows[index:index+1], func(row []client.Result) { results[index] = row[0] }); err != nil {
			f.t.Error(err)
		}
	}
	return results
}

func (f *fixture) flush(c *client.Client) {
	if err := c.Flush(f.t.Context()); err != nil {
		f.t.Error(err)
	}
}

func (f *fixture) settleEach(c *client.Client, rows []client.Transfer) []client.Result {
	results := f.submitEach(c, rows)
	f.flush(c)
	return results
}

func (f *fixture) requireStatus(expected string, results ...client.Result) {
	f.t.Helper()
	for index, result := range results {
		hasPosition := expected != client.StatusRefused && expected != client.StatusUnknown
		if result.Status != expected || result.HasReceipt() != hasPosition || (result.Err == nil) != hasPosition {
			f.t.Fatalf("row %d is %s (error: %v), expected %s", index, result.Status, result.Err, expected)
		}
	}
}

func (f *fixture) checkOffline(data []byte) verify.Verdict {
	f.t.Helper()
	anchor, err := verify.NewGenesisAnchor(f.chain.Genesis, types.BLSScheme{})
	if err != nil {
		f.t.Fatal(err)
	}
	return verify.CheckProofs(anchor, data)
}

func (f *fixture) waitUntil(isReached func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !isReached(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatal("the condition did not hold within 20 s")
		}
	}
}

func (f *fixture) getSubmissionCount() (count int64) {
	for _, node := range f.nodes {
		count += node.submissionCount.Load()
	}
	return count
}

// newLegacyFixture is newFixture for a chain that starts in an earlier protocol.
func newLegacyFixture(t *testing.T, protocol types.ProtocolVersion) *fixture {
	parameters := types.NewDefaultParameters()
	parameters.BlockIntervalMs, parameters.ReferenceWindow = uint64(fakeBlockInterval.Milliseconds()), longWindow
	return newFixtureOn(t, startFakeChain(t, protocol, parameters, defaultGenesisPowers, defaultGenesisPowers))
}
