package chaintest

import (
	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// SignAction returns an action batch of signer.
func (f *Fixture) SignAction(signer Signer, checkedHeight types.Height, reference string, value action.Action) *types.Batch {
	return f.SignBody(types.BatchBody{
		Kind: types.ActionBatch, CheckedHeight: checkedHeight, ActionReference: reference, Action: Must(action.Encode(value)),
	}, signer)
}

// NewProposal returns a proposal that never expires, with a vote by the first key of each of voters.
// A nil voters stands for all founding firms.
func (f *Fixture) NewProposal(title string, voters []types.FirmID, changes ...action.Change) *action.Enact {
	enact := &action.Enact{Proposal: action.Proposal{ChainID: f.ChainID, Title: title, Deadline: types.MaxExactInteger, Changes: changes}}
	for _, validator := range enact.Proposal.Changes.ListAddedValidators() {
		enact.OwnershipProofs = append(enact.OwnershipProofs, ProveOwnership(validator))
	}
	for firm := range types.FirmID(len(f.Genesis.Firms)) {
		if voters == nil {
			enact.Sign(GetFirmName(firm), GetKey(uint64(firm)))
		}
	}
	for _, firm := range voters {
		enact.Sign(GetFirmName(firm), GetKey(uint64(firm)))
	}
	return enact
}

// UpgradeToProtocol3 commits the two blocks that move state to types.Protocol3: the vote, and the block at the stop.
func (f *Fixture) UpgradeToProtocol3(state *chain.State) []*chain.Result {
	return f.passStop(state, types.Protocol3Upgrade)
}

// UpgradeToProtocol4 is UpgradeToProtocol3 for a state of types.Protocol3.
func (f *Fixture) UpgradeToProtocol4(state *chain.State) []*chain.Result {
	return f.passStop(state, types.Protocol4Upgrade)
}

// UpgradeToProtocol5 is UpgradeToProtocol3 for a state of types.Protocol4.
func (f *Fixture) UpgradeToProtocol5(state *chain.State) []*chain.Result {
	return f.passStop(state, types.Protocol5Upgrade)
}

func (f *Fixture) passStop(state *chain.State, upgrade string) []*chain.Result {
	height := state.GetView().GetHeight()
	proposal := f.NewProposal("upgrade", nil, &action.ScheduleStop{Height: height + 1, Upgrade: upgrade})
	return []*chain.Result{CommitBatches(state, f.SignAction(GetSigners(0)[0], height-1, upgrade, proposal)), CommitBatches(state)}
}
