package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// governanceService implements zuvarov1connect.GovernanceServiceHandler.
type governanceService struct {
	*service
}

// readDirectory returns the directory under the default consistency, and the view that starts from it.
func (s *service) readDirectory(ctx context.Context) (directory *ledger.Directory, view *schedule.View, err error) {
	err = s.readState(ctx, nil, func() types.Height {
		directory, view = s.State.GetDirectory()
		return view.GetHeight() - 1
	})
	return directory, view, err
}

// GetConsortium implements zuvarov1connect.GovernanceServiceHandler.
func (s *governanceService) GetConsortium(ctx context.Context, request *connect.Request[zuvarov1.GetConsortiumRequest],
) (*connect.Response[zuvarov1.GetConsortiumResponse], error) {
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	directory, view, err := s.readDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&zuvarov1.GetConsortiumResponse{
		Height: uint64(view.GetHeight() - 1), Consortium: s.convertDirectory(caller, directory, view),
	}), nil
}

// PreviewAction implements zuvarov1connect.GovernanceServiceHandler.
func (s *governanceService) PreviewAction(ctx context.Context, request *connect.Request[zuvarov1.PreviewActionRequest],
) (*connect.Response[zuvarov1.PreviewActionResponse], error) {
	caller, err := s.requireCaller(ctx, request.Header())
	if err != nil {
		return nil, err
	}
	signer, err := s.findPreviewSigner(caller, request.Msg)
	if err != nil {
		return nil, err
	}
	if _, err := s.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	if err := getCall(ctx).enterLane(ctx, previewLane, 0); err != nil {
		return nil, err
	}
	preview, view := s.State.PreviewAction(signer, request.Msg.Reference, request.Msg.Payload)
	if err := getCall(ctx).enterLane(ctx, readLane, 0); err != nil {
		return nil, err
	}
	if err := s.waitUntilAcknowledged(ctx, view.GetHeight()-1); err != nil {
		return nil, err
	}
	response := &zuvarov1.PreviewActionResponse{
		Height: uint64(view.GetHeight() - 1), Status: preview.Status.String(), Consortium: s.convertDirectory(caller, preview.Directory, view),
	}
	if refusal := preview.Refusal; refusal != nil {
		response.Reason = refusal.Reason
	}
	if revived := preview.Revived; revived != nil {
		response.RevivedReference, response.RevivedFirm = revived.Reference, preview.Directory.Firms[revived.Firm].Name
	}
	if tally := preview.Tally; tally != nil {
		response.Tally = &zuvarov1.Tally{Voters: tally.Voters, VotedPower: uint64(tally.VotedPower), EligiblePower: uint64(tally.EligiblePower)}
		hideSupplies(response.Consortium)
	}
	return connect.NewResponse(response), nil
}

// hideSupplies removes the supplies, which a previewed change of issuer would reveal to anyone.
func hideSupplies(consortium *zuvarov1.Consortium) {
	for _, asset := range consortium.Assets {
		asset.Supply = ""
	}
}

// findPreviewSigner requires every role of the named key, so a preview reveals nothing that the caller
// could not learn by submitting the action.
func (s *governanceService) findPreviewSigner(caller *caller, request *zuvarov1.PreviewActionRequest) (types.Signer, error) {
	if len(request.Key) != len(crypto.Ed25519PublicKey{}) || len(request.Payload) > types.MaxActionBytes || len(request.Reference) > types.MaxReferenceLength {
		return types.Signer{}, newError(codeInvalidRequest, "key, payload and reference have %d, %d and %d bytes, expected 32, at most %d and at most %d",
			len(request.Key), len(request.Payload), len(request.Reference), types.MaxActionBytes, types.MaxReferenceLength)
	}
	firm, err := s.findFirm(request.Firm)
	if err != nil {
		return types.Signer{}, err
	}
	signer := types.Signer{Firm: firm, Key: crypto.Ed25519PublicKey(request.Key)}
	if roles := caller.getRoles(firm); roles == 0 || s.State.GetKeyRoles(firm, signer.Key)&^roles != 0 {
		return types.Signer{}, newError(codePermissionDenied, "the preview requires a credential of firm %q with the roles of key %s", request.Firm, signer.Key)
	}
	return signer, nil
}

func (s *governanceService) convertDirectory(caller *caller, directory *ledger.Directory, view *schedule.View) *zuvarov1.Consortium {
	firstUnexpiredHeight := s.State.GetEvidenceRegistry().GetFirstUnexpiredHeight()
	consortium := &zuvarov1.Consortium{
		BondAsset: directory.BondAsset.GetCode(), Parameters: directory.Parameters.GetValues(), FirstUnexpiredHeight: uint64(firstUnexpiredHeight),
		StopHeight: uint64(directory.Stop.Height), StopUpgrade: directory.Stop.Upgrade,
	}
	powers := view.Validators.SumPowerByFirm()
	for index := range directory.Firms {
		member := convertFirm(caller, directory, &directory.Firms[index])
		member.Power, member.LockingHeight = uint64(powers[member.Name]), uint64(directory.GetLockingHeight(member.Name, firstUnexpiredHeight))
		consortium.Firms = append(consortium.Firms, member)
	}
	convicted := directory.GetConvicted(directory.Roster)
	for index, validator := range directory.Roster.GetValidators() {
		_, isInCurrentSet := view.Validators.FindPublicKey(validator.PublicKey)
		consortium.Roster = append(consortium.Roster, newRosterEntry(&validator, isInCurrentSet, convicted.Contains(index)))
	}
	for index, validator := range view.Validators.GetValidators() {
		if _, isOnRoster := directory.Roster.FindPublicKey(validator.PublicKey); !isOnRoster {
			consortium.LeavingValidators = append(consortium.LeavingValidators, newRosterEntry(&validator, true, view.Excluded.Contains(index)))
		}
	}
	for _, entry := range directory.Assets {
		asset := &zuvarov1.IssuedAsset{Code: entry.Asset.GetCode(), Decimals: uint32(entry.Asset.GetDecimals()), Issuer: directory.Firms[entry.Issuer].Name}
		if caller.canReadReferences(entry.Issuer) {
			asset.Supply = entry.Asset.FormatAmount(entry.Supply)
		}
		consortium.Assets = append(consortium.Assets, asset)
	}
	for _, key := range directory.Auditors {
		consortium.AuditorKeys = append(consortium.AuditorKeys, key.String())
	}
	return consortium
}

func newRosterEntry(validator *types.Validator, isInCurrentSet, isConvicted bool) *zuvarov1.RosterEntry {
	return &zuvarov1.RosterEntry{
		Name: validator.Name, Firm: validator.Firm, Power: uint64(validator.Power), PublicKey: validator.PublicKey.String(),
		Address: validator.Address, IsInCurrentSet: isInCurrentSet, IsConvicted: isConvicted,
	}
}

func convertFirm(caller *caller, directory *ledger.Directory, firm *ledger.Firm) *zuvarov1.Member {
	member := &zuvarov1.Member{
		Id: uint32(firm.ID), Name: firm.Name, Status: firm.Status.String(), Keys: map[string]string{}, ApprovalThresholds: map[string]string{},
		Bond: directory.BondAsset.FormatAmount(firm.Bond), RequiredBond: directory.BondAsset.FormatAmount(directory.GetRequiredBond(firm.Name)),
		IsBondFrozen: firm.IsBondFrozen, OffenseCount: firm.OffenseCount, AccountAllowance: firm.AccountAllowance, Bic: firm.BIC, DefaultAccounts: map[string]uint64{},
	}
	for _, account := range firm.DefaultAccounts {
		member.DefaultAccounts[account.Asset.GetCode()] = uint64(account.ID)
	}
	for _, key := range firm.Keys {
		member.Keys[key.PublicKey.String()] = action.FormatRoles(key.Roles)
	}
	if caller.canReadReferences(firm.ID) {
		for _, threshold := range firm.Thresholds {
			member.ApprovalThresholds[threshold.Asset.GetCode()] = threshold.Asset.FormatAmount(threshold.Amount)
			if threshold.IsDaily {
				member.DailyThresholdAssets = append(member.DailyThresholdAssets, threshold.Asset.GetCode())
			}
		}
	}
	return member
}
