package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// The kinds of an Instruction.
const (
	// KindRow and KindGroup are transfers that wait.
	KindRow   = "row"
	KindGroup = "group"
	// KindPostedGroup is an action.PostGroup, KindPost and KindTrade an action.PostInstruction, and KindCycle an action.PostCycle.
	KindPostedGroup = "posted_group"
	KindPost        = "post"
	KindTrade       = "trade"
	KindCycle       = "cycle"
)

// The stages of an Instruction.
const (
	// StageUnmatched waits for the counterparty's side, StageUnapproved for MissingFirms, and StageQueued for funds.
	StageUnmatched  = "unmatched"
	StageUnapproved = "unapproved"
	StageQueued     = "queued"
	StageEnded      = "ended"
)

// InstructionQuery selects by ID, or by Submitter and Reference, or else the instructions that Firm is party to.
type InstructionQuery struct {
	// Firm defaults to the client's only firm. An auditor without one gets those of all firms.
	Firm string
	// Kind, if set, is the only kind to list.
	Kind string
	// IsAlleged lists only the unmatched trades that other firms have posted with Firm as the counterparty.
	IsAlleged bool
	// IncludesEnded adds the latest 512 posts of each submitter that have ended. A lookup by ID or Reference always includes them.
	IncludesEnded bool
	// PageSize is the most instructions in one request; 0 selects the limit.
	PageSize uint32

	ID                   action.GroupID
	Submitter, Reference string
}

// Instruction is a list of legs that settle all or none, as of Height or a later one.
type Instruction struct {
	// ID is what an action.ApproveGroup names. It is checked against Legs. It is zero if Legs is incomplete,
	// and for a row or group that can need no approval.
	ID   action.GroupID
	Kind string
	// Firm has submitted the instruction with Reference, and Position is that of its first outcome.
	Firm      string
	Reference string
	Position  types.Position
	Stage     string
	// Status is StatusWaiting or StatusPending until StageEnded, when EndPosition is that of the first leg.
	Status      string
	EndPosition types.Position
	// Deadline is the submitter's. EffectiveDeadline is the earlier one of a matched trade.
	Deadline, EffectiveDeadline time.Time
	// Legs has only the client's own of the LegCount legs if it is a mere payee, or a member of a cycle.
	Legs         []Leg
	LegCount     int
	MissingFirms []string
	Shortfalls   []Shortfall

	TradeID      string
	Counterparty string
	// OtherReference is that of the counterparty's side, if it has posted one. If that has not matched, OtherLegs differ first in DifferingField.
	OtherReference string
	OtherLegs      []Leg
	DifferingField string

	Height types.Height
}

// Leg is one transfer of an instruction. A position of a cycle has only a debit or only a credit, and the other firm is empty.
type Leg struct {
	action.GroupRow
	DebitFirm, CreditFirm string
	Reference             string
	IsReserved            bool
	EndToEndID            string
	MessageHash           types.Hash
}

// Shortfall is what an account of Firm lacks for an instruction to settle. Amount is 0 unless the client may read the account, or is the house of the cycle.
type Shortfall struct {
	Account types.AccountID
	Firm    string
	Amount  types.Amount
	Asset   types.Asset
}

// ListInstructions iterates over the selected instructions, the oldest first, and fetches them in pages. An error is the last item.
// The own firm or a quorum of others sent every page.
func (c *Client) ListInstructions(ctx context.Context, query InstructionQuery) iter.Seq2[Instruction, error] {
	return iteratePages(func(cursor *uint64) ([]Instruction, bool, error) {
		message := &zuvarov1.ListInstructionsRequest{
			Firm: cmp.Or(query.Firm, c.selectOwnFirm("")), Kind: query.Kind, IsAlleged: query.IsAlleged, IncludeEnded: query.IncludesEnded,
			Cursor: *cursor, PageSize: query.PageSize, Submitter: query.Submitter, Reference: query.Reference,
		}
		if query.ID != (action.GroupID{}) {
			message.Id = query.ID.String()
		}
		// Each node's answer is parsed by itself, so that an invalid one leads to another node.
		var pages sync.Map
		response, err := readAuthorizedState(ctx, c, message.Firm, historyReadTime, func(ctx context.Context, n *node) (*zuvarov1.ListInstructionsResponse, error) {
			response, err := callAuthorized(ctx, c, n, n.Ledger.ListInstructions, message)
			if err != nil {
				return nil, err
			}
			page, err := parseMessages(response.GetInstructions(), func(instruction *zuvarov1.Instruction) (Instruction, error) {
				return parseInstruction(c, instruction, types.Height(response.GetHeight()))
			})
			pages.Store(response, page)
			return response, err
		})
		if err != nil {
			return nil, false, err
		}
		page, _ := pages.Load(response)
		*cursor = response.GetNextCursor()
		return page.([]Instruction), *cursor != 0, nil //nolint:forcetypeassert // Every response has a page.
	})
}

func parseInstruction(c *Client, message *zuvarov1.Instruction, height types.Height) (Instruction, error) {
	instruction := Instruction{
		Kind: message.GetKind(), Firm: message.GetFirm(), Reference: message.GetReference(), Position: parsePosition(message.GetPosition()),
		Stage: message.GetStage(), Status: message.GetStatus(), EndPosition: parsePosition(message.GetEndPosition()),
		Deadline: types.Time(message.GetDeadlineMs()).ToTime(), EffectiveDeadline: types.Time(message.GetEffectiveDeadlineMs()).ToTime(),
		LegCount: int(message.GetLegCount()), MissingFirms: message.GetMissingFirms(), TradeID: message.GetTradeId(), Counterparty: message.GetCounterparty(),
		OtherReference: message.GetOtherReference(), DifferingField: message.GetDifferingField(), Height: height,
	}
	var legErr, otherErr, shortfallErr error
	instruction.Legs, legErr = parseMessages(message.GetLegs(), parseLeg)
	instruction.OtherLegs, otherErr = parseMessages(message.GetOtherLegs(), parseLeg)
	instruction.Shortfalls, shortfallErr = parseMessages(message.GetShortfalls(), parseShortfall)
	id, idErr := parseOptionalHash(message.GetId())
	instruction.ID = action.GroupID(id)
	err, needsID := cmp.Or(legErr, otherErr, shortfallErr, idErr), !id.IsZero() ||
		(instruction.Kind != KindRow && instruction.Kind != KindGroup && len(instruction.Legs) == instruction.LegCount)
	if name, _ := c.resolveFirmName(instruction.ID.GetPoster(), instruction.Firm); err == nil && needsID && (name != instruction.Firm || !instruction.hasValidID()) {
		err = errors.New("its content has another id")
	}
	if err != nil {
		return Instruction{}, fmt.Errorf("%w: instruction %.64q: %w", verify.ErrInvalid, message.GetId(), err)
	}
	return instruction, nil
}

// hasValidID reports whether an approval of ID approves exactly what is listed.
func (i *Instruction) hasValidID() bool {
	return i.ID == action.GetInstructionID(i.ID.GetPoster(), i.Reference, i.listRows(), types.Time(i.Deadline.UnixMilli()), i.TradeID)
}

func (i *Instruction) listRows() []action.GroupRow {
	rows := make([]action.GroupRow, len(i.Legs))
	for index := range i.Legs {
		rows[index] = i.Legs[index].GroupRow
	}
	return rows
}

// NewAffirmation returns the action with which the counterparty of an unmatched trade accepts its terms. If that firm has
// posted a differing side, the action ends it as superseded; otherwise the action posts an equal one.
func (i *Instruction) NewAffirmation() action.Action {
	if i.OtherReference != "" || i.TradeID == "" {
		return &action.ApproveGroup{Group: i.ID}
	}
	return &action.PostInstruction{Rows: i.listRows(), Deadline: types.Time(i.Deadline.UnixMilli()), TradeID: i.TradeID, Counterparty: i.ID.GetPoster()}
}

func parseLeg(message *zuvarov1.Leg) (Leg, error) {
	asset, err := parseAsset(message.GetAsset(), message.GetDecimals())
	messageHash, hashErr := parseOptionalHash(message.GetMessageHash())
	return Leg{
		GroupRow: action.GroupRow{
			Debit: types.AccountID(message.GetDebitAccount()), Credit: types.AccountID(message.GetCreditAccount()), Amount: types.Amount(message.GetAmountMinorUnits()), Asset: asset,
		},
		DebitFirm: message.GetDebitFirm(), CreditFirm: message.GetCreditFirm(), Reference: message.GetReference(), IsReserved: message.GetIsReserved(),
		EndToEndID: message.GetEndToEndId(), MessageHash: messageHash,
	}, cmp.Or(err, hashErr)
}

func parseShortfall(message *zuvarov1.Shortfall) (Shortfall, error) {
	asset, err := parseAsset(message.GetAsset(), message.GetDecimals())
	return Shortfall{Account: types.AccountID(message.GetAccount()), Firm: message.GetFirm(), Amount: types.Amount(message.GetAmountMinorUnits()), Asset: asset}, err
}
