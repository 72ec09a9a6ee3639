package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

// followerCheckInterval is the time after which a read of history asks the own nodes for their status again.
const followerCheckInterval = 10 * time.Second

// followerFinder knows which own nodes are followers that are ready. Those keep statements for all time, and have the CPU for long reads.
type followerFinder struct {
	mutex sync.Mutex
	// checkTimes has the start of each node's latest check.
	checkTimes map[*node]time.Time
	isFollower map[*node]bool
}

// getHistoryNodes is getReadNodes with the own followers first. It looks for them in the background, so the first read can
// ask a validator, and reaches a follower only if that lacks the history.
func (c *Client) getHistoryNodes(ownFirm string) []*node {
	nodes, isOwnNode, finder := c.getReadNodes(ownFirm), c.getQuorum(ownFirm).isOwnNode, &c.followers
	ownNodes := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !isOwnNode(n) })
	if len(ownNodes) < 2 {
		return nodes
	}
	finder.mutex.Lock()
	defer finder.mutex.Unlock()
	if finder.checkTimes == nil {
		finder.checkTimes, finder.isFollower = map[*node]time.Time{}, map[*node]bool{}
	}
	for _, n := range ownNodes {
		if time.Since(finder.checkTimes[n]) >= followerCheckInterval {
			finder.checkTimes[n] = time.Now()
			go finder.checkNode(c.lifetime, n)
		}
	}
	return moveToFront(nodes, func(n *node) bool { return finder.isFollower[n] && isOwnNode(n) })
}

func (f *followerFinder) checkNode(ctx context.Context, n *node) {
	ctx, cancel := context.WithTimeout(ctx, followerCheckInterval)
	defer cancel()
	status, _ := unwrapResponse(n.Chain.GetStatus(ctx, connect.NewRequest(&zuvarov1.GetStatusRequest{}))) // A silent node is not ready.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isFollower[n] = status.GetIsReady() && status.GetValidator() == ""
}

// explainMissingHistory adds the remedy to the error of a statement or a past balance that no node can serve.
func explainMissingHistory(err error) error {
	if !lacksHistory(err) {
		return err
	}
	return fmt.Errorf("no endpoint in the client's config has this part of the history; ask for a later period, or add a follower "+
		"of the firm, which keeps statements for all time, as an own endpoint: %w", err)
}
