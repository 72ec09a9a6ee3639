package node

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
)

// readinessCheck is one stage of a recovery. The stages end independently.
type readinessCheck struct {
	name  string
	check func() error
}

func (n *node) listReadinessChecks() []readinessCheck {
	return []readinessCheck{{"voting", n.checkVoting}, {"references", n.checkReferences}, {"history", n.checkHistoryCopy}}
}

// checkVoting passes for a follower that is current.
func (n *node) checkVoting() error {
	if err := n.checkReadiness(); err != nil || n.home.ValidatorKey == nil || n.replica.GetStatus().IsVoting {
		return err
	}
	return errors.New("not voting: the current validator set lacks this node's key, or the node has no signer record yet")
}

// A node learns what it lacks only by catching up, so checkReferences and checkHistoryCopy fail until then.
func (n *node) checkReferences() error { return cmp.Or(n.checkReadiness(), n.checkIndex()) }

func (n *node) checkHistoryCopy() error { return cmp.Or(n.checkReadiness(), n.checkBlocks()) }

func (n *node) registerReadinessHandlers(mux *http.ServeMux) {
	for _, stage := range n.listReadinessChecks() {
		mux.Handle("GET /readyz/"+stage.name, newHealthHandler(stage.check))
	}
}

func (n *node) listReadiness() (stages []health.Readiness) {
	for _, stage := range n.listReadinessChecks() {
		readiness := health.Readiness{Name: stage.name, IsReady: true}
		if err := stage.check(); err != nil {
			readiness.IsReady, readiness.Cause = false, err.Error()
		}
		stages = append(stages, readiness)
	}
	return stages
}
