package references

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// ownFirmTimeout is how long the firm's own nodes have before other firms decide.
	ownFirmTimeout = time.Second
	// lookupTimeout bounds one request to all validators.
	lookupTimeout = ownFirmTimeout + requestTimeout
)

// ErrNoAgreement means that neither a node of the firm answered, nor the nodes of enough other firms alike.
var ErrNoAgreement = errors.New("no node of that firm answered, and no two or more other firms with over a third of the power agreed")

// lookup is one open request. The mutex of the service guards unansweredPeers and latePeerCount.
type lookup struct {
	payload   []byte
	startTime time.Time
	// unansweredPeers has the firm of each peer that was asked and has not responded.
	unansweredPeers map[transport.PeerID]string
	// latePeerCount of them were asked before the latest wave.
	latePeerCount int
	// copyTime is the measured time that one copy of payload takes to leave, or 0. isCopyTimeRemote says that the copies went to other sites.
	copyTime         time.Duration
	isCopyTimeRemote bool
	// responses has room for one of each candidate.
	responses chan response
}

type response struct {
	peer     transport.PeerID
	firm     string
	isAnswer bool
	body     []byte
}

// FetchUses returns the use up to height, or on a predecessor, for each of firm's queries. It accepts the answer
// of one of the firm's own validators, or equal answers of other firms that meet the types.WitnessRule.
func (s *Service) FetchUses(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery, height types.Height) ([]Use, error) {
	var uses []Use
	for chunk := range slices.Chunk(queries, maxRequestQueries) {
		count := &tally{responders: s.newResponders(firm), request: &request{firm, height, chunk}, firmsByAnswer: map[string][]string{}}
		if err := s.collectResponses(ctx, requestKind, count.request.appendTo(nil), &count.responders, count); err != nil {
			return nil, err
		}
		uses = append(uses, count.uses...)
	}
	return uses, nil
}

// answerCounter applies a rule to the answers to one request.
type answerCounter interface {
	addAnswer(received response)
	isDecided() bool
}

// collectResponses sends the request with body to one wave of validators after another, until answers is decided.
func (s *Service) collectResponses(ctx context.Context, kind messageKind, body []byte, count *responders, answers answerCounter) error {
	tiers, reserve := s.listTiers(count)
	id, open := s.openLookup(kind, body, len(slices.Concat(tiers...))+len(reserve))
	defer s.closeLookup(id)
	// The peer may get the requested height a round trip later than this node.
	delay := transport.GetQuorumDelay(s.config.Network)
	timeout := lookupTimeout + 2*delay + transport.GetSlowStartTime(len(open.payload), delay)
	if s.areLinksSlow() { // The waves are further apart.
		timeout *= 2
	}
	// The timeouts leave out the time that the requests take to leave, of which the waves before the latest had transferDuration.
	latest, transferDuration := &wave{sendTime: open.startTime, transferEndTime: open.startTime}, time.Duration(0)
	for minCount := 1; !answers.isDecided(); {
		if len(tiers)+len(reserve) > 0 && (count.openCount == 0 || latest.getRemainingTime() <= 0 || s.awaitsOnlySilentPeers(open, latest)) {
			var next []*types.Validator
			if len(tiers) > 0 {
				next, tiers = tiers[0], tiers[1:]
			} else {
				next, reserve = s.selectReplacements(reserve, count, minCount, len(open.payload))
				minCount = min(2*minCount, maxWaveSize)
			}
			s.markSilent(latest)
			latest.limitTransferTime(0)
			transferDuration += latest.getTransferDuration()
			latest = s.sendWave(open, count, next)
		}
		if count.openCount == 0 || time.Since(open.startTime) >= timeout+transferDuration+latest.getTransferDuration() {
			return count.newError()
		}
		pollDelay := transferPollInterval
		if remainingTime := latest.getRemainingTime(); remainingTime > 0 {
			pollDelay = min(pollDelay, remainingTime)
		}
		select {
		case received := <-open.responses:
			latest.addResponse(open, received)
			if count.addResponse(received); received.isAnswer {
				answers.addAnswer(received)
			}
		case <-time.After(pollDelay):
			if latest.transferEndTime.After(time.Now()) {
				latest.limitTransferTime(s.getTransferTime(open))
			}
			count.isOwnFirmLate = time.Since(open.startTime) >= ownFirmTimeout+delay+transferDuration+latest.getTransferDuration()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *Service) openLookup(kind messageKind, body []byte, candidateCount int) (id uint64, open *lookup) {
	open = &lookup{startTime: time.Now(), unansweredPeers: map[transport.PeerID]string{}, responses: make(chan response, candidateCount)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID = max(s.lastID+1, s.firstID+uint64(max(open.startTime.Sub(s.startTime), 0)))
	open.payload, s.lookups[s.lastID] = append(encodeHeader(kind, s.lastID), body...), open
	return s.lastID, open
}

func (s *Service) closeLookup(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.lookups, id)
}

// responders tracks the validators that are asked about the references of firm.
type responders struct {
	firm       types.FirmID
	ownFirm    string
	directory  *ledger.Directory
	validators *types.ValidatorSet
	rule       *types.WitnessRule
	// hasBypassedOwnFirm says that a client has sent this node transfers of ownFirm, probably because it cannot reach that firm's nodes.
	hasBypassedOwnFirm bool
	// isAttestation says that other firms decide without waiting for ownFirm.
	isAttestation bool
	// openCount requests have no response, and ownOpenCount of these went to ownFirm.
	openCount, ownOpenCount int
	answerCount             int
	// answeredFirms has the other firms that have answered.
	answeredFirms []string
	isOwnFirmLate bool
}

func (s *Service) newResponders(firm types.FirmID) responders {
	directory, view := s.config.Local.State.GetDirectory()
	return responders{
		firm: firm, ownFirm: directory.Firms[firm].Name, directory: directory, validators: view.Validators,
		rule: types.NewWitnessRule(view.Validators, directory.ListConvictedFirms()),
	}
}

func (r *responders) addRequest(firm string) {
	if r.openCount++; firm == r.ownFirm {
		r.ownOpenCount++
	}
}

func (r *responders) addResponse(received response) {
	if r.openCount--; received.firm == r.ownFirm {
		r.ownOpenCount--
	}
	if received.isAnswer {
		if r.answerCount++; received.firm != r.ownFirm {
			r.answeredFirms = append(r.answeredFirms, received.firm)
		}
	}
}

func (r *responders) newError() error {
	return fmt.Errorf("%w (%d answers, %d silent nodes)", ErrNoAgreement, r.answerCount, r.openCount)
}

// tally applies the rule to the answers to one request for uses.
type tally struct {
	responders
	request *request
	// firmsByAnswer has the other firms that gave each encoded answer.
	firmsByAnswer map[string][]string
	// uses is the answer of ownFirm if isOwnAnswer is set, and otherwise one whose firms meet the rule, or nil.
	uses        []Use
	isOwnAnswer bool
}

func (t *tally) addAnswer(received response) {
	uses, err := codec.Decode(received.body, t.request.readAnswer)
	switch {
	case err != nil:
	case received.firm == t.ownFirm:
		t.uses, t.isOwnAnswer = uses, true
	default:
		// Whether a node can read a block is no part of the agreement.
		confirmed := slices.Clone(uses)
		for index := range confirmed {
			confirmed[index].IsUnconfirmed = false
		}
		answer := string(t.request.appendAnswer(nil, confirmed))
		t.firmsByAnswer[answer] = append(t.firmsByAnswer[answer], received.firm)
		if t.uses == nil && t.rule.IsMetBy(t.firmsByAnswer[answer], 0) {
			t.uses = uses
		}
	}
}

func (t *tally) isDecided() bool {
	return t.isOwnAnswer || (t.uses != nil && (t.ownOpenCount == 0 || t.isOwnFirmLate))
}
