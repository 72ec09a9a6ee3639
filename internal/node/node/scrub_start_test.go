package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestScrubOfANodeRepairsAnEpochProofFromItsLightClient(t *testing.T) {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 5
	fileSystem, generator := crashfs.New(), historygen.New(historygen.Options{Parameters: parameters})
	n := &node{home: &config.Home{Genesis: generator.Genesis}, replica: new(replica.Replica), logger: slog.New(slog.DiscardHandler)}
	n.home.Config.Storage.ScrubBytesPerSecond = 1 << 20
	blockStore := chaintest.Must(store.Open(fileSystem, "data", store.Options{}))
	n.replica.Store, n.replica.State, n.replica.LightClient = blockStore, generator.State, generator.LightClient
	for range parameters.EpochLength {
		if err := generator.CommitBatches().AppendTo(blockStore); err != nil {
			t.Fatal(err)
		}
	}
	for _, path := range fileSystem.ListFiles() {
		if filepath.Dir(path) == "data/epochs" {
			if err := fileSystem.CorruptByte(path, 200); err != nil {
				t.Fatal(err)
			}
		}
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*scrubStartDelay)
		defer cancel()
		n.scrubStore(ctx)
	})
	if damageCount, proofCount := blockStore.GetDamageCount(), len(chaintest.Must(blockStore.GetEpochProofs())); damageCount == 0 || proofCount != 1 {
		t.Errorf("the damage count is %d and %d epoch proofs are readable, expected damage and 1", damageCount, proofCount)
	}
}
