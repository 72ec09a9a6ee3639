package scenario

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	twinDirectoryName = "twin"
	// twinReadyName is the file that appears in a faulty validator's home when its twin can vote
	// and holds the second side's batch.
	twinReadyName = "twin.ready"
)

// runTwin runs a second production replica with the validator's keys and a forged, empty signer record.
// It catches up from the second side and then follows the protocol there, so all that it does wrong is
// to exist.
func (p *process) runTwin(ctx context.Context) error {
	directory := filepath.Join(p.home.Directory, twinDirectoryName)
	if err := node.CreateSignerRecord(directory); err != nil {
		return err
	}
	var loops []*eventloop.Runner
	twin, err := replica.Open(replica.Config{
		Genesis: p.home.Genesis, Scheme: types.BLSScheme{}, NodeKey: p.home.NodeKey, ValidatorKey: p.home.ValidatorKey,
		OpenAccountsFile: func() (io.ReadCloser, error) { return os.Open(p.home.Config.AccountsFile) },
		FS:               vfs.OS{}, DataDirectory: directory, Network: &sideNetwork{process: p, isTwin: true},
		Seed: crypto.GenerateSeed(), Logger: p.logger.With("replica", "twin"), Timing: p.home.Config.Consensus.GetTiming(),
		NewLoop: func() eventloop.Loop {
			loops = append(loops, eventloop.NewRunner())
			return loops[len(loops)-1]
		},
	})
	if err != nil {
		return err
	}
	defer twin.Close()
	p.twin.Store(twin)
	for _, loop := range loops {
		loop.Start()
		defer loop.Stop()
	}
	for status := twin.GetStatus(); !status.IsRecovered || status.Position.Height < p.plan.Load().Split.Height; status = twin.GetStatus() {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(planPollInterval):
		}
	}
	batch, err := types.DecodeBundle(p.plan.Load().Split.SecondSideBatch)
	if err != nil {
		return err
	}
	if err := twin.Mempool.SubmitBundle(batch); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(p.home.Directory, twinReadyName), nil, 0o600); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
