package node

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
)

const (
	// maxFollowerLag bounds the age of a ready follower's last block. No fence tells a follower that its sources are current.
	maxFollowerLag = 30 * time.Second
	// maxHistoryTreeLag exceeds the heights by which the tree of block hashes trails the tip between two of its steps.
	maxHistoryTreeLag = 128
)

// readinessCheck is one condition of /readyz and of zuvaro status, and has the page /readyz/NAME.
type readinessCheck struct {
	name  string
	check func() error
}

// listReadinessChecks returns every condition. A load balancer must act only on "serving", because the others can fail on
// every node at once.
func (n *node) listReadinessChecks() []readinessCheck {
	return []readinessCheck{
		{"voting", n.checkVoting},
		{"references", n.checkReferences},
		{"history", n.checkHistoryCopy},
		{"serving", n.checkServing},
		{"batches", n.checkBundles},
	}
}

// checkVoting passes for a follower that is current.
func (n *node) checkVoting() error {
	view := n.replica.State.GetView()
	_, isMember := view.Validators.FindNodeKey(n.home.NodeKey.GetPublicKey())
	switch err := n.checkReadiness(); {
	case err != nil:
		return err
	case n.lacksValidatorKey():
		return errors.New("not voting: validator_key_file is not set, or is not this validator's key in the current set")
	case n.home.ValidatorKey == nil:
		if age := time.Since(view.Context.ParentTime.ToTime()); age > maxFollowerLag+stallIntervalCount*view.Parameters.GetBlockInterval() {
			return fmt.Errorf("not current: the last block of this follower is %v old", age.Round(time.Second))
		}
		return nil
	case !isMember:
		return errors.New("not voting: the current validator set lacks this node")
	case !n.replica.GetStatus().IsVoting:
		return errors.New("not voting: this validator has not passed its restart fence")
	default:
		return nil
	}
}

// A node learns what it lacks only by catching up, so checkReferences and checkHistoryCopy fail until then.
func (n *node) checkReferences() error {
	return errors.Join(n.checkReadiness(), n.checkIndex(), n.checkReferenceFiles())
}

func (n *node) checkHistoryCopy() error {
	return errors.Join(n.checkReadiness(), n.checkBlocks(), n.checkHistoryTree(), n.checkStatements())
}

// checkReferenceFiles covers the same firms as checkIndex.
func (n *node) checkReferenceFiles() error {
	names := n.listFirmsWithoutReferenceFiles()
	if _, isIndexed := n.findOwnIndexedFirm(); isIndexed {
		validator, _ := n.findOwnValidator()
		names = slices.DeleteFunc(names, func(name string) bool { return validator != nil && name != validator.Firm })
	}
	if len(names) > 0 {
		return fmt.Errorf("this node cannot check the references that %s used on an earlier chain; see zuvaro status", strings.Join(names, ", "))
	}
	return nil
}

func (n *node) checkHistoryTree() error {
	if tip, height := n.replica.Store.GetTip(), n.replica.Syncer.GetHistoryHeight(); height+maxHistoryTreeLag < tip {
		return fmt.Errorf("fetching block hashes: this node proves the ancestry of %d of %d heights", height, tip)
	}
	return nil
}

// checkStatements covers the same firms as checkIndex.
func (n *node) checkStatements() error {
	if n.statements == nil {
		return nil
	}
	count := n.statements.CountPendingHeights()
	if count == 0 {
		return nil
	}
	if firm, isIndexed := n.findOwnIndexedFirm(); isIndexed {
		heights := store.Range{First: n.statements.GetFirstKeptHeight(), Last: max(n.replica.Store.GetTip(), health.MaxLag) - health.MaxLag}
		if n.statements.CheckCoverage(firm, heights) == nil {
			return nil
		}
	}
	return fmt.Errorf("building statements: %d heights are pending", count)
}

func registerReadinessHandlers(mux *http.ServeMux, checks []readinessCheck) {
	for _, condition := range checks {
		mux.Handle("GET /readyz/"+condition.name, newHealthHandler(condition.check))
	}
	// Tools for rolling maintenance wait for /readyz before they go on to the next node.
	mux.Handle("GET /readyz", newHealthHandler(func() error {
		var causes []string
		for _, condition := range listReadiness(checks) {
			for cause := range strings.SplitSeq(condition.Cause, "\n") {
				if !condition.IsReady && !slices.Contains(causes, cause) {
					causes = append(causes, cause)
				}
			}
		}
		if len(causes) > 0 {
			return errors.New(strings.Join(causes, "\n"))
		}
		return nil
	}))
}

func listReadiness(checks []readinessCheck) (conditions []health.Readiness) {
	for _, condition := range checks {
		readiness := health.Readiness{Name: condition.name, IsReady: true}
		if err := condition.check(); err != nil {
			readiness.IsReady, readiness.Cause = false, err.Error()
		}
		conditions = append(conditions, readiness)
	}
	return conditions
}
