package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// A survey is repeated in the background after surveyInterval. No answer of another firm counts under one
	// that is older than maxSurveyAge.
	surveyInterval = 5 * time.Second
	maxSurveyAge   = time.Minute
	// surveyTimeout is how long a survey waits for silent nodes, unless it is catching up with the epochs.
	surveyTimeout = time.Second
	// epochProofTimeout is how long it waits for the proofs of a node that has named a later epoch.
	epochProofTimeout = 5 * time.Second
)

// witnessTracker keeps the rule for the answers of other firms current. Firms that have lost their power, or are
// convicted, would not say so themselves. So while the client depends on other firms, it surveys all its endpoints.
type witnessTracker struct {
	client *Client

	mutex sync.Mutex
	// rule was built from validators and convictedFirms.
	rule           *types.WitnessRule
	validators     *types.ValidatorSet
	convictedFirms []string
	// surveyTime is the end of the latest survey. surveyDone is nil unless one is running.
	surveyTime time.Time
	surveyDone chan struct{}
}

// getRule returns the rule under the last verified validator set.
func (t *witnessTracker) getRule() *types.WitnessRule {
	validators := t.client.chain.lightClient.GetCheckpoint().Validators
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if validators != t.validators {
		t.validators, t.rule = validators, types.NewWitnessRule(validators, t.convictedFirms)
	}
	return t.rule
}

// startSurvey starts a survey if one is due. It returns a function that waits until the rule is recent, or ctx ends.
func (t *witnessTracker) startSurvey() (waitForRule func(ctx context.Context)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	age := time.Since(t.surveyTime)
	if t.surveyDone == nil && age > surveyInterval {
		t.surveyDone = make(chan struct{})
		go t.runSurvey()
	}
	done := t.surveyDone
	return func(ctx context.Context) {
		if age > maxSurveyAge {
			select {
			case <-done:
			case <-ctx.Done():
			}
		}
	}
}

// renewSurvey keeps the rule recent, so that a firm whose own nodes fail need not wait for a survey.
func (t *witnessTracker) renewSurvey() {
	t.mutex.Lock()
	isDue := time.Since(t.surveyTime) > maxSurveyAge*3/4
	t.mutex.Unlock()
	if isDue && slices.ContainsFunc(t.client.pool.nodes, func(n *node) bool { return !n.IsOwn }) {
		t.startSurvey()
	}
}

// runSurvey asks every endpoint for its epoch and its convictions. It ends once all nodes have answered or failed, or firms
// with more than two thirds of the power have answered and left no conviction in doubt, or at a timeout.
func (t *witnessTracker) runSurvey() {
	c := t.client
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	answeringFirms := make(chan string, len(c.pool.nodes))
	var followerCount atomic.Int64
	for _, n := range c.pool.nodes {
		go func() { answeringFirms <- t.surveyNode(ctx, n, &followerCount) }()
	}
	timeout, epoch := time.NewTicker(surveyTimeout), c.chain.lightClient.GetLastEpoch()
	defer timeout.Stop()
	// The chain may add newEpochCount epochs in each timeout. More show that the client is still catching up.
	parameters := &c.genesis.Parameters
	newEpochCount := 1 + types.Epoch(surveyTimeout/(time.Duration(parameters.EpochLength)*parameters.GetBlockInterval()))
	var firms []string
	for startTime, isComplete := time.Now(), false; !isComplete; {
		select {
		case firm := <-answeringFirms:
			firms = append(firms, firm)
			rule := t.getRule()
			_, power := rule.CountWitnesses(firms)
			if isComplete = len(firms) == len(c.pool.nodes); !isComplete && 3*power > 2*rule.GetTotalPower() {
				_, isComplete = t.listConvictedFirms()
			}
		case <-timeout.C:
			lastEpoch := c.chain.lightClient.GetLastEpoch()
			awaitsProofs := followerCount.Load() > 0 && time.Since(startTime) < epochProofTimeout
			isComplete, epoch = !awaitsProofs && lastEpoch <= epoch+newEpochCount, lastEpoch
		}
	}
	convictedFirms, _ := t.listConvictedFirms()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	close(t.surveyDone)
	t.convictedFirms, t.validators, t.surveyTime, t.surveyDone = convictedFirms, nil, time.Now(), nil
}

// surveyNode returns the firm of n, or "" if n gave no answer. followerCount includes n while its epoch proofs are awaited.
func (t *witnessTracker) surveyNode(ctx context.Context, n *node, followerCount *atomic.Int64) string {
	status, err := unwrapResponse(n.Chain.GetStatus(ctx, connect.NewRequest(&zuvarov1.GetStatusRequest{})))
	if n.hasAnsweredSurvey.Store(err == nil); err != nil || status.GetChainId() != t.client.chainID.String() {
		return ""
	}
	n.convictedFirms.Store(&status.ConvictedFirms)
	followerCount.Add(1)
	defer followerCount.Add(-1)
	if t.client.chain.followEpochs(ctx, n, types.Height(status.GetHeight())) != nil {
		return ""
	}
	return n.Firm
}

// listConvictedFirms returns the firms that a quorum calls convicted, and whether no node names any other. One other
// firm's claim would let it disable the rest.
func (t *witnessTracker) listConvictedFirms() (convictedFirms []string, isUndisputed bool) {
	c := t.client
	quorum := c.getQuorum(c.selectOwnFirm(""))
	claimingNodes := map[string][]*node{}
	for _, n := range c.pool.nodes {
		if claims := n.convictedFirms.Load(); claims != nil && len(*claims) <= types.MaxValidators {
			for _, firm := range *claims {
				claimingNodes[firm] = append(claimingNodes[firm], n)
			}
		}
	}
	for firm, nodes := range claimingNodes {
		if quorum.isReachedBy(nodes) {
			convictedFirms = append(convictedFirms, firm)
		}
	}
	return convictedFirms, len(convictedFirms) == len(claimingNodes)
}

// warnOfMissingWitnesses logs the client's firms that depend on their own nodes, although more endpoints would help.
func (c *Client) warnOfMissingWitnesses() {
	var dependentFirms []string
	validatorFirms := slices.Collect(maps.Keys(c.chain.lightClient.GetCheckpoint().Validators.SumPowerByFirm()))
	for name, f := range c.firms {
		otherFirms := slices.DeleteFunc(slices.Clone(validatorFirms), func(firm string) bool { return firm == name })
		if !c.getQuorum(name).isReachedByOtherFirms(f.trustedNodes) && c.witnesses.getRule().IsMetBy(otherFirms, c.minOtherFirms) {
			dependentFirms = append(dependentFirms, name)
		}
	}
	if slices.Sort(dependentFirms); len(dependentFirms) > 0 {
		c.options.Logger.Warn("the client pays and reads for these firms only while one of their own nodes answers; "+
			"list trusted endpoints of min_other_firms or more other firms that hold more than a third of the power", "firms", dependentFirms)
	}
}
