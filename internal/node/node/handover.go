package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/bundler"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxHandoverTime bounds the time from the request to stop until the links close.
	maxHandoverTime = 5 * time.Second
	// minHandoverTime lets clients move to other nodes, distant entry nodes learn of the new roots, and the bundles in flight pass this relay.
	minHandoverTime      = 400 * time.Millisecond
	handoverPollInterval = 10 * time.Millisecond
)

var errStopping = errors.New("stopping: this node only finishes its calls")

// handover is the state of a node that has been told to stop, and still takes part. See journal/failure-tail.md.
type handover struct {
	// isRefusing follows isStarted after minHandoverTime. A refusal would cost a client a retry.
	isStarted, isRefusing atomic.Bool
	// bundler is nil until the API runs.
	bundler atomic.Pointer[bundler.Bundler]
}

func (h *handover) checkStopping() error {
	if h.isStarted.Load() {
		return errStopping
	}
	return nil
}

// handOver returns once the others can go on without this node: it relays nothing, its admitted batches have their receipts, and it
// is not the proposer. It returns early if ctx ends or the chain cannot commit.
func (n *node) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxHandoverTime)
	defer cancel()
	isReady := n.checkReadiness() == nil
	n.handover.isStarted.Store(true)
	n.logger.Info("stopping")
	n.replica.Overlay.Retire()
	startTime := time.Now()
	// lastHeight is the highest that can hold a batch of this node. A call lags its confirm certificate, so one more poll follows.
	lastHeight, hadBatches := n.history.GetHeight(), false
	for isDone := false; isReady && !isDone && !n.isStalled(); {
		validators, linkedPower, ownPower := n.sumLinkedPower()
		if !validators.IsQuorum(linkedPower + ownPower) {
			return
		}
		n.handover.isRefusing.Store(time.Since(startTime) >= minHandoverTime)
		hasBatches := n.hasAdmittedBatches()
		if hasBatches || hadBatches {
			lastHeight = n.history.GetHeight()
		}
		hadBatches = hasBatches
		isNeeded := validators.IsQuorum(linkedPower) && (!n.handover.isRefusing.Load() || n.isProposing())
		isDone = !isNeeded && !hasBatches && n.history.GetConfirmedHeight() >= lastHeight
		if wait.ForDelay(ctx, handoverPollInterval) != nil {
			return
		}
	}
}

func (n *node) hasAdmittedBatches() bool {
	batchBundler := n.handover.bundler.Load()
	if batchBundler == nil {
		return false
	}
	usage := batchBundler.GetTotalUsage()
	return usage.AdmittedWork+usage.QueuedWork > 0
}

// sumLinkedPower returns the current set, the power of its other validators that this node has a link to, and this node's.
func (n *node) sumLinkedPower() (validators *types.ValidatorSet, linkedPower, ownPower types.Power) {
	validators, self := n.replica.State.GetView().Validators, n.home.NodeKey.GetPublicKey()
	for _, validator := range validators.GetValidators() {
		if validator.NodeKey == self {
			ownPower = validator.Power
		} else if n.network.IsConnected(validator.NodeKey) {
			linkedPower += validator.Power
		}
	}
	return validators, linkedPower, ownPower
}

func (n *node) isProposing() bool {
	view := n.replica.State.GetView()
	return view.Validators.GetValidator(view.GetProposer(n.replica.GetStatus().Position.Round)).NodeKey == n.home.NodeKey.GetPublicKey()
}
