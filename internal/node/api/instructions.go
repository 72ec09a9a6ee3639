package api

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// legBytes is the memory of the message of a leg, or of an instruction without its legs.
const legBytes = 512

// instructionRead returns at most limit reports, the cursor after them or 0, and their height.
type instructionRead func(limit int) ([]*ledger.InstructionReport, uint64, types.Height)

// ListInstructions implements zuvarov1connect.LedgerServiceHandler.
func (s *service) ListInstructions(ctx context.Context, request *connect.Request[zuvarov1.ListInstructionsRequest],
) (*connect.Response[zuvarov1.ListInstructionsResponse], error) {
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	limit, err := parsePageSize(request.Msg.PageSize)
	if err != nil {
		return nil, err
	}
	read, err := s.parseInstructionRequest(caller, request.Msg)
	if err != nil {
		return nil, err
	}
	var response *zuvarov1.ListInstructionsResponse
	var readErr error
	if err := s.readState(ctx, nil, func() types.Height {
		// Only the state knows the cursor of a shorter page.
		for isTooLarge := true; isTooLarge && readErr == nil; {
			reports, nextCursor, height := read(limit)
			response = &zuvarov1.ListInstructionsResponse{Height: uint64(height), NextCursor: nextCursor}
			response.Instructions, limit, readErr = s.convertReports(ctx, caller, reports)
			isTooLarge = limit < len(reports)
		}
		return types.Height(response.Height)
	}); err != nil || readErr != nil {
		return nil, cmp.Or(readErr, err)
	}
	return connect.NewResponse(response), nil
}

func (s *service) parseInstructionRequest(caller *caller, request *zuvarov1.ListInstructionsRequest) (instructionRead, error) {
	if request.Id == "" && request.Submitter == "" && request.Reference == "" {
		query, err := s.parseInstructionQuery(caller, request)
		return func(limit int) ([]*ledger.InstructionReport, uint64, types.Height) {
			query.Limit = limit
			return s.State.ListInstructions(query)
		}, err
	}
	var id action.GroupID
	find := func() (*ledger.InstructionReport, types.Height) { return s.State.FindInstructionByID(id) }
	if request.Id == "" {
		firm, err := s.findFirm(request.Submitter)
		if err != nil {
			return nil, err
		}
		if err := types.ValidateReference(request.Reference); err != nil {
			return nil, newError(codeInvalidRequest, "%v", err)
		}
		find = func() (*ledger.InstructionReport, types.Height) {
			return s.State.FindInstruction(firm, request.Reference)
		}
	} else if err := id.UnmarshalText([]byte(request.Id)); err != nil || request.Submitter != "" || request.Reference != "" {
		return nil, newError(codeInvalidRequest, "set either an id of 64 hexadecimal digits, or submitter and reference")
	}
	return func(int) (reports []*ledger.InstructionReport, _ uint64, _ types.Height) {
		report, height := find()
		if report != nil {
			reports = append(reports, report)
		}
		return reports, 0, height
	}, nil
}

func (s *service) parseInstructionQuery(caller *caller, request *zuvarov1.ListInstructionsRequest) (ledger.InstructionQuery, error) {
	query := ledger.InstructionQuery{Cursor: request.Cursor, IncludesEnded: request.IncludeEnded}
	var kind ledger.InstructionKind
	for candidate := ledger.RowInstruction; candidate <= ledger.CycleInstruction; candidate++ {
		if candidate.String() == request.Kind {
			kind = candidate
		}
	}
	switch {
	case kind == 0 && request.Kind != "":
		return query, newError(codeInvalidRequest, "kind is %.40q, expected row, group, posted_group, post, trade or cycle", request.Kind)
	case request.Firm == "" && (request.IsAlleged || !caller.recordAccess(caller.isAuditor())):
		return query, newError(codeInvalidRequest, "firm is empty; only an auditor may omit it, and not with is_alleged")
	case request.Firm != "":
		firm, err := s.findReadableFirm(caller, request.Firm)
		if err != nil {
			return query, err
		}
		query.Party = &firm
	}
	query.IsSelected = func(instruction *ledger.Instruction) bool {
		return (kind == 0 || instruction.Kind == kind) && (!request.IsAlleged || instruction.IsAllegedAgainst(*query.Party))
	}
	return query, nil
}

// convertReports returns those of the first count reports that the caller is party to. The further ones do not fit the page.
func (s *service) convertReports(ctx context.Context, caller *caller, reports []*ledger.InstructionReport) (messages []*zuvarov1.Instruction, count int, err error) {
	for byteCount := 0; count < len(reports) && byteCount < maxPageBytes; count++ {
		if report := reports[count]; caller.canReadInstruction(report.Instruction) {
			if err := cmp.Or(getCall(ctx).chargeMemory((1+len(report.Legs))*legBytes), getCall(ctx).renewTurn(ctx)); err != nil {
				return nil, 0, err
			}
			messages = appendCounted(messages, s.convertReport(caller, report), &byteCount)
		}
	}
	return messages, count, nil
}

func (s *service) convertReport(caller *caller, report *ledger.InstructionReport) *zuvarov1.Instruction {
	legs := caller.selectLegs(report.Instruction)
	isWhole := len(legs) == len(report.Legs)
	message := &zuvarov1.Instruction{
		Kind: report.Kind.String(), Firm: s.getFirmName(report.Firm), Reference: report.Reference,
		Stage: report.Stage.String(), Status: types.StatusWaiting.String(), DeadlineMs: int64(report.Deadline), EffectiveDeadlineMs: int64(report.GetEffectiveDeadline()),
		Legs: s.convertLegs(legs, report.IsOpen()), LegCount: uint32(len(report.Legs)), Shortfalls: s.convertShortfalls(caller, report, legs),
		TradeId: report.TradeID, DifferingField: report.DifferingField,
	}
	// The id is a hash of all legs, and the reference of a group is that of its first row.
	if isWhole && report.HasID() {
		message.Id = report.GetID().String()
	} else if !isWhole && len(legs) > 0 {
		message.Firm, message.Reference = s.getFirmName(legs[0].Firm), legs[0].Reference
	}
	if !report.IsOpen() {
		message.Status = report.EndStatus.String()
	} else if report.Kind.IsPost() {
		message.Status = types.StatusPending.String()
	}
	if report.Position.Height != 0 {
		message.Position = convertPosition(report.Position)
	}
	if report.End.Height != 0 {
		message.EndPosition = convertPosition(report.End)
	}
	for _, firm := range report.MissingFirms {
		if isWhole || slices.ContainsFunc(legs, func(leg ledger.Leg) bool { return leg.Firm == firm || leg.DebitFirm == firm }) {
			message.MissingFirms = append(message.MissingFirms, s.getFirmName(firm))
		}
	}
	if report.Kind == ledger.TradeInstruction {
		message.Counterparty = s.getFirmName(report.Counterparty)
	}
	if other := report.OtherSide; other != nil {
		message.OtherReference, message.OtherLegs = other.Reference, s.convertLegs(other.Legs, true)
	} else if report.Match != nil {
		message.OtherReference = report.Match.Reference
	}
	return message
}

// canReadAllLegs reports whether the caller has submitted instruction, or is a party that authorizes the whole of it.
func (c *caller) canReadAllLegs(instruction *ledger.Instruction) bool {
	earlierErr := c.neededKeyErr.Load()
	isDebited := func(leg ledger.Leg) bool { return c.canReadReferences(leg.DebitFirm) }
	isPermitted := c.canReadReferences(instruction.Firm) || (instruction.Kind == ledger.TradeInstruction && c.canReadInstruction(instruction)) ||
		(instruction.Kind != ledger.CycleInstruction && slices.ContainsFunc(instruction.Legs, isDebited))
	if isPermitted {
		c.neededKeyErr.Store(earlierErr)
	}
	return isPermitted
}

// selectLegs gives a mere payee, and a member of a cycle, only their own legs.
func (c *caller) selectLegs(instruction *ledger.Instruction) []ledger.Leg {
	if c.canReadAllLegs(instruction) {
		return instruction.Legs
	}
	return slices.DeleteFunc(slices.Clone(instruction.Legs), func(leg ledger.Leg) bool { return !c.canReadLeg(&leg) })
}

func (s *service) convertLegs(legs []ledger.Leg, isOpen bool) []*zuvarov1.Leg {
	messages := make([]*zuvarov1.Leg, len(legs))
	for index := range legs {
		leg := &legs[index]
		fields := leg.Options.GetFields()
		messages[index] = &zuvarov1.Leg{
			DebitAccount: uint64(leg.Debit), CreditAccount: uint64(leg.Credit), AmountDecimal: leg.Asset.FormatAmount(leg.Amount), AmountMinorUnits: uint64(leg.Amount),
			Asset: leg.Asset.GetCode(), Decimals: uint32(leg.Asset.GetDecimals()), Reference: leg.Reference, IsReserved: leg.IsReserved && isOpen,
			EndToEndId: fields.EndToEndID, MessageHash: formatOptionalHash(fields.MessageHash),
		}
		if leg.HasDebit() {
			messages[index].DebitFirm = s.getFirmName(leg.DebitFirm)
		}
		if leg.HasCredit() {
			messages[index].CreditFirm = s.getFirmName(leg.CreditFirm)
		}
	}
	return messages
}

// convertShortfalls names another firm's short account only if one of legs debits it, and that firm has authorized the debit. Otherwise
// posts that nobody approves would measure any balance.
func (s *service) convertShortfalls(caller *caller, report *ledger.InstructionReport, legs []ledger.Leg) (messages []*zuvarov1.Shortfall) {
	isCycle := report.Kind == ledger.CycleInstruction
	for _, shortfall := range report.Shortfalls {
		message := &zuvarov1.Shortfall{
			Account: uint64(shortfall.Account), Firm: s.getFirmName(shortfall.Firm), Asset: shortfall.Asset.GetCode(), Decimals: uint32(shortfall.Asset.GetDecimals()),
		}
		if (shortfall.IsMandated && caller.canReadReferences(report.Firm)) || caller.canReadAccounts(shortfall.Firm) {
			message.AmountDecimal, message.AmountMinorUnits = shortfall.Asset.FormatAmount(shortfall.Amount), uint64(shortfall.Amount)
		} else if isCycle || report.Stage != ledger.StageQueued || !slices.ContainsFunc(legs, func(leg ledger.Leg) bool { return leg.Debit == shortfall.Account }) {
			continue
		}
		messages = append(messages, message)
	}
	return messages
}

// canReadLeg lets any key of the debited firm read a leg, which it may have to approve.
func (c *caller) canReadLeg(leg *ledger.Leg) bool {
	return (leg.HasDebit() && c.canReadReferences(leg.DebitFirm)) || (leg.HasCredit() && c.canReadAccounts(leg.CreditFirm))
}

// canReadInstruction reports whether the caller is party to instruction. If so, it has needed no refused key for that.
func (c *caller) canReadInstruction(instruction *ledger.Instruction) bool {
	earlierErr := c.neededKeyErr.Load()
	isParty := c.canReadReferences(instruction.Firm) || (instruction.Kind == ledger.TradeInstruction && c.canReadReferences(instruction.Counterparty)) ||
		slices.ContainsFunc(instruction.Legs, func(leg ledger.Leg) bool { return c.canReadLeg(&leg) })
	if isParty {
		c.neededKeyErr.Store(earlierErr)
	}
	return isParty
}

// isPartyToPost reports whether outcome has opened an instruction that the caller may read.
func (s *service) isPartyToPost(caller *caller, outcome *provenOutcome) bool {
	report, _ := s.State.FindInstruction(outcome.Firm, outcome.GetReference())
	return report != nil && caller.canReadInstruction(report.Instruction)
}
