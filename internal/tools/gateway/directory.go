package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The directory is read again in the background after directoryRefreshAge, and not used after maxDirectoryAge.
const directoryRefreshAge, maxDirectoryAge = 2 * time.Second, 10 * time.Second

// directoryCache holds the ledger's assets, BICs and default accounts.
type directoryCache struct {
	latest     atomic.Pointer[cachedDirectory]
	fetches    singleflight.Group
	isFetching atomic.Bool
}

type cachedDirectory struct {
	iso20022.Directory
	// fetchTime precedes the read.
	fetchTime time.Time
}

// startFetch joins the fetch that is running, if there is one. No caller can cancel it for the others.
func (g *gateway) startFetch(ctx context.Context) <-chan singleflight.Result {
	return g.directory.fetches.DoChan("", func() (_ any, err error) {
		g.directory.isFetching.Store(true)
		defer g.directory.isFetching.Store(false)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), g.Timeout)
		defer cancel()
		fetched := &cachedDirectory{Directory: iso20022.Directory{Agents: g.Agents}, fetchTime: time.Now()}
		if fetched.Assets, err = g.Client.ListAssets(ctx); err != nil {
			return nil, fmt.Errorf("list the assets: %w", err)
		}
		if fetched.Firms, err = g.Client.ListFirms(ctx); err != nil {
			return nil, fmt.Errorf("list the firms: %w", err)
		}
		g.directory.latest.Store(fetched)
		return fetched, nil
	})
}

// getDirectory returns a directory that was read after minFetchTime.
func (g *gateway) getDirectory(ctx context.Context, minFetchTime time.Time) (*iso20022.Directory, error) {
	for {
		if latest := g.directory.latest.Load(); latest != nil && latest.fetchTime.After(minFetchTime) {
			if time.Since(latest.fetchTime) > directoryRefreshAge && !g.directory.isFetching.Load() {
				g.startFetch(ctx)
			}
			return &latest.Directory, nil
		}
		select {
		case fetch := <-g.startFetch(ctx):
			if fetch.Err != nil {
				return nil, fetch.Err
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("read the ledger's assets and firms: %w", context.Cause(ctx))
		}
	}
}

// buildTransfers calls build with a recent directory, and again with a current one if that lacks a name.
func (g *gateway) buildTransfers(ctx context.Context, build func(*iso20022.Directory) ([]types.Transfer, error)) (transfers []types.Transfer, err error) {
	startTime := time.Now()
	for _, minFetchTime := range []time.Time{startTime.Add(-maxDirectoryAge), startTime} {
		directory, fetchErr := g.getDirectory(ctx, minFetchTime)
		if fetchErr != nil {
			return nil, fetchErr
		}
		if transfers, err = build(directory); !errors.Is(err, iso20022.ErrNotInDirectory) {
			break
		}
	}
	if err != nil {
		return nil, newBadRequestError("%w", err)
	}
	return transfers, nil
}
