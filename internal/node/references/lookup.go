package references

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// hedgeDelay is the silence after which the next tier of nodes is asked.
	hedgeDelay = 250 * time.Millisecond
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
	firm     string
	isAnswer bool
	body     []byte
}

// FetchUses returns the use up to height, or on a predecessor, for each of firm's queries. It accepts the answer
// of one of the firm's own validators, or equal answers of other firms that meet the types.WitnessRule.
func (s *Service) FetchUses(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery, height types.Height) ([]Use, error) {
	var uses []Use
	for chunk := range slices.Chunk(queries, maxRequestQueries) {
		chunkUses, err := s.fetchAgreedAnswer(ctx, &request{firm, height, chunk})
		if err != nil {
			return nil, err
		}
		uses = append(uses, chunkUses...)
	}
	return uses, nil
}

func (s *Service) fetchAgreedAnswer(ctx context.Context, sent *request) ([]Use, error) {
	directory, view := s.config.Local.State.GetDirectory()
	count := tally{
		request: sent, ownFirm: directory.Firms[sent.firm].Name, firmsByAnswer: map[string][]string{},
		rule: types.NewWitnessRule(view.Validators, directory.ListConvictedFirms()),
	}
	tiers := s.listTiers(&count, directory, view.Validators)
	id, open := s.openLookup(len(slices.Concat(tiers...)))
	defer s.closeLookup(id)
	payload := sent.appendTo(encodeHeader(requestKind, id))
	var hedgeTimer <-chan time.Time
	ownFirmTimer, lookupTimer := time.After(ownFirmTimeout), time.After(lookupTimeout)
	for isHedgeDue := false; !count.isDecided(); {
		if (isHedgeDue || count.openCount == 0) && len(tiers) > 0 {
			for _, validator := range tiers[0] {
				count.addRequest(validator.Firm)
				s.sendRequest(open, validator, payload)
			}
			tiers, hedgeTimer, isHedgeDue = tiers[1:], time.After(hedgeDelay), false
		}
		if count.openCount == 0 {
			return nil, count.newError()
		}
		select {
		case received := <-open.responses:
			count.addResponse(received)
		case <-hedgeTimer:
			isHedgeDue = true
		case <-ownFirmTimer:
			count.isOwnFirmLate = true
		case <-lookupTimer:
			return nil, count.newError()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return count.uses, nil
}

// listTiers returns the connected validators to ask, in nonempty tiers: one of the firm's own; its others, and the
// assigned nodes of enough random firms to decide; the remaining assigned nodes; and the other nodes, which may have
// kept an earlier assignment.
func (s *Service) listTiers(count *tally, directory *ledger.Directory, validators *types.ValidatorSet) [][]*types.Validator {
	firmIDs := map[string]types.FirmID{}
	for index := range directory.Firms {
		firmIDs[directory.Firms[index].Name] = directory.Firms[index].ID
	}
	var own, witnesses, assigned, unassigned []*types.Validator
	var witnessFirms []string
	hasEnoughWitnesses := false
	for _, index := range rand.Perm(validators.GetCount()) {
		switch validator := validators.GetValidator(index); {
		case !s.config.Network.IsConnected(validator.NodeKey):
		case validator.Firm == count.ownFirm:
			own = append(own, validator)
		case count.rule.GetFirmPower(validator.Firm) == 0:
		case !validators.GetIndexNode(validator, firmIDs[validator.Firm]).IsAssigned(count.request.firm):
			unassigned = append(unassigned, validator)
		case hasEnoughWitnesses:
			assigned = append(assigned, validator)
		default:
			witnesses, witnessFirms = append(witnesses, validator), append(witnessFirms, validator.Firm)
			hasEnoughWitnesses = count.rule.IsMetBy(witnessFirms, 0)
		}
	}
	firstCount := min(len(own), 1)
	tiers := [][]*types.Validator{own[:firstCount], append(witnesses, own[firstCount:]...), assigned, unassigned}
	return slices.DeleteFunc(tiers, func(tier []*types.Validator) bool { return len(tier) == 0 })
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
	s.mutex.Unlock()
	s.config.Network.Send(validator.NodeKey, transport.References, payload)
}

// tally applies the rule to the responses to one request.
type tally struct {
	request *request
	ownFirm string
	rule    *types.WitnessRule
	// openCount requests have no response, and ownOpenCount of these went to ownFirm.
	openCount, ownOpenCount int
	isOwnFirmLate           bool
	// firmsByAnswer has the other firms that gave each encoded answer.
	firmsByAnswer map[string][]string
	// uses is the answer of ownFirm if isOwnAnswer is set, and otherwise one whose firms meet the rule, or nil.
	uses        []Use
	isOwnAnswer bool
}

func (t *tally) addRequest(firm string) {
	if t.openCount++; firm == t.ownFirm {
		t.ownOpenCount++
	}
}

func (t *tally) addResponse(received response) {
	if t.openCount--; received.firm == t.ownFirm {
		t.ownOpenCount--
	}
	uses, err := codec.Decode(received.body, t.request.readAnswer)
	switch answer := string(received.body); {
	case !received.isAnswer || err != nil:
	case received.firm == t.ownFirm:
		t.uses, t.isOwnAnswer = uses, true
	default:
		t.firmsByAnswer[answer] = append(t.firmsByAnswer[answer], received.firm)
		if t.uses == nil && t.rule.IsMetBy(t.firmsByAnswer[answer], 0) {
			t.uses = uses
		}
	}
}

func (t *tally) isDecided() bool {
	return t.isOwnAnswer || (t.uses != nil && (t.ownOpenCount == 0 || t.isOwnFirmLate))
}

func (t *tally) newError() error {
	return fmt.Errorf("%w (%d different answers, %d silent nodes)", ErrNoAgreement, len(t.firmsByAnswer), t.openCount)
}
