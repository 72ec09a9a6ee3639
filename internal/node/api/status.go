package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wallclock"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetStatus implements zuvarov1connect.ChainServiceHandler.
func (s *service) GetStatus(_ context.Context, request *connect.Request[zuvarov1.GetStatusRequest]) (*connect.Response[zuvarov1.GetStatusResponse], error) {
	confirmedHeight := s.History.GetConfirmedHeight()
	directory, view := s.State.GetDirectory()
	response := &zuvarov1.GetStatusResponse{
		ChainId: s.chainID.String(), Height: uint64(view.GetHeight() - 1), BlockTimeMs: int64(view.Context.ParentTime),
		ConfirmedHeight: uint64(confirmedHeight), IsReady: true, Validator: s.GetValidatorName(), NodeTimeMs: wallclock.GetTime().UnixMilli(),
		ConvictedFirms: directory.ListConvictedFirms(),
	}
	if err := s.checkAvailability(); err != nil {
		response.IsReady, response.NotReadyReason = false, err.Error()
	}
	if s.Index != nil {
		response.IndexedRange = convertRange(s.Index.GetIndexedRange())
		for _, firm := range s.State.GetFirms() {
			if s.Index.IndexesFirm(firm.ID) {
				response.IndexedFirms = append(response.IndexedFirms, firm.Name)
			}
		}
	}
	if request.Msg.IncludeParticipation {
		response.Participation = s.getParticipation()
	}
	return connect.NewResponse(response), nil
}

// getParticipation returns the participation data of the latest recent block that has any, or nil.
func (s *service) getParticipation() *zuvarov1.Participation {
	for height := s.History.GetHeight(); ; height-- {
		block := s.History.FindRecentBlock(height)
		if block == nil {
			return nil
		}
		if validators, err := s.LightClient.GetValidators(height - 1); block.Participation != nil && err == nil {
			return summarizeParticipation(height-1, validators, block.Participation.Signers.Contains)
		}
	}
}

func summarizeParticipation(height types.Height, validators *types.ValidatorSet, isPresent func(index int) bool) *zuvarov1.Participation {
	participation := &zuvarov1.Participation{Height: uint64(height), TotalPower: uint64(validators.GetTotalPower())}
	firms := map[string]*zuvarov1.FirmParticipation{}
	for index, validator := range validators.GetValidators() {
		firm := firms[validator.Firm]
		if firm == nil {
			firm = &zuvarov1.FirmParticipation{Firm: validator.Firm}
			firms[validator.Firm], participation.Firms = firm, append(participation.Firms, firm)
		}
		firm.TotalPower += uint64(validator.Power)
		if isPresent(index) {
			participation.SignedPower += uint64(validator.Power)
			firm.SignedPower += uint64(validator.Power)
		} else {
			firm.MissingValidators = append(firm.MissingValidators, validator.Name)
		}
	}
	return participation
}

func (d *Dependencies) checkAvailability() error {
	if err := d.CheckReadiness(); err != nil || d.CheckStopping == nil {
		return err
	}
	return d.CheckStopping()
}
