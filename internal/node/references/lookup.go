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
	// lookupTimeout bounds one request to all tiers.
	lookupTimeout = ownFirmTimeout + requestTimeout
)

// ErrNoAgreement means that neither a node of the firm answered, nor the nodes of enough other firms alike.
var ErrNoAgreement = errors.New("no node of that firm answered, and no two or more other firms with over a third of the power agreed")

// lookup is one open request. The mutex of the service guards unansweredPeers.
type lookup struct {
	// unansweredPeers has the firm of each peer that was asked and has not responded.
	unansweredPeers map[transport.PeerID]string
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

// collectResponses sends the request with body to one tier after another, until answers is decided.
func (s *Service) collectResponses(ctx context.Context, kind messageKind, body []byte, count *responders, answers answerCounter) error {
	tiers := s.listTiers(count)
	id, open := s.openLookup(len(slices.Concat(tiers...)))
	defer s.closeLookup(id)
	payload := append(encodeHeader(kind, id), body...)
	var hedgeTimer <-chan time.Time
	// The peer may get the requested height a round trip later than this node.
	delay := transport.GetQuorumDelay(s.config.Network)
	ownFirmTimer, lookupTimer := time.After(ownFirmTimeout+delay), time.After(lookupTimeout+2*delay+transport.GetSlowStartTime(len(payload), delay))
	for isHedgeDue := false; !answers.isDecided(); {
		if (isHedgeDue || count.openCount == 0) && len(tiers) > 0 {
			var tierDelay time.Duration
			for _, validator := range tiers[0] {
				count.addRequest(validator.Firm)
				s.sendRequest(open, validator, payload)
				tierDelay = max(tierDelay, s.getHedgeDelay(validator.NodeKey))
			}
			tiers, hedgeTimer, isHedgeDue = tiers[1:], time.After(tierDelay), false
		}
		if count.openCount == 0 {
			return count.newError()
		}
		select {
		case received := <-open.responses:
			if count.addResponse(received); received.isAnswer {
				answers.addAnswer(received)
			}
		case <-hedgeTimer:
			isHedgeDue = true
		case <-ownFirmTimer:
			count.isOwnFirmLate = true
		case <-lookupTimer:
			return count.newError()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *Service) openLookup(candidateCount int) (id uint64, open *lookup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nextID++
	s.lookups[s.nextID] = &lookup{unansweredPeers: map[transport.PeerID]string{}, responses: make(chan response, candidateCount)}
	return s.nextID, s.lookups[s.nextID]
}

func (s *Service) closeLookup(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.lookups, id)
}

func (s *Service) sendRequest(open *lookup, validator *types.Validator, payload []byte) {
	s.mutex.Lock()
	open.unansweredPeers[validator.NodeKey] = validator.Firm
	if _, isAsked := s.askTimes[validator.NodeKey]; !isAsked {
		s.askTimes[validator.NodeKey] = time.Now()
	}
	s.mutex.Unlock()
	s.sendMessage(validator.NodeKey, payload)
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
	// openCount requests have no response, and ownOpenCount of these went to ownFirm.
	openCount, ownOpenCount int
	answerCount             int
	isOwnFirmLate           bool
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
		r.answerCount++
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
