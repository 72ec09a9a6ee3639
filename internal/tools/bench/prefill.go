package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

// prefillChain executes PrefillCount transfers of one minor unit with new references, so that the replay meets an aged
// index. They repeat the firms and accounts of the workload's rows, in the largest batches.
func (r *runner) prefillChain(ctx context.Context) error {
	r.logf("prefilling %d references", r.PrefillCount)
	config, err := client.LoadConfig(filepath.Join(r.cluster.Directory, devnet.ClientConfigFileName))
	if err != nil {
		return err
	}
	prefillClient, err := client.New(config, client.Options{})
	if err != nil {
		return err
	}
	startTime := time.Now()
	if err := errors.Join(r.submitPrefillRows(ctx, prefillClient), prefillClient.Close()); err != nil {
		return fmt.Errorf("prefill: %w", err)
	}
	r.logf("prefilled at %.0f rows a second", float64(r.PrefillCount)/time.Since(startTime).Seconds())
	return nil
}

func (r *runner) submitPrefillRows(ctx context.Context, prefillClient *client.Client) error {
	var missingCount atomic.Int64
	countMissingReceipt := func(results []client.Result) {
		if results[0].Height == 0 || results[0].IsRepeat {
			missingCount.Add(1)
		}
	}
	w, rows := r.replay.workload, make([]client.Transfer, 1)
	for number := range r.PrefillCount {
		index := number % len(w.rows)
		rows[0] = client.Transfer{Firm: r.replay.firms[r.replay.signers[index]], Transfer: w.getTransfer(index), IsReferenceOriginal: true}
		rows[0].Transfer.Amount, rows[0].Transfer.Reference = 1, uuid.NewString()
		if err := prefillClient.Submit(ctx, rows, countMissingReceipt); err != nil {
			return err
		}
	}
	if err := prefillClient.Flush(ctx); err != nil || missingCount.Load() == 0 {
		return err
	}
	return fmt.Errorf("%d of %d rows got no receipt of their own", missingCount.Load(), r.PrefillCount)
}
