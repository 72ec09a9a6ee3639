package client_test

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// endWaitingRows gives every waiting row status, in a block of its own.
func (f *fakeChain) endWaitingRows(status types.Status) {
	f.update(func() {
		for index := range f.waitingRows {
			f.waitingRows[index].Status = status
			f.resolutions = append(f.resolutions, types.Position{Height: f.chain.GetHeight() + 1, Index: uint32(index)})
		}
		f.chain.AppendBlock(f.waitingRows...)
		f.waitingRows = nil
	})
}

// proveResolutions returns the selected resolutions of the firm with name, and the height up to which they are complete.
func (n *fakeNode) proveResolutions(name string, isSelected func(types.Position, string) bool) (*zuvarov1.Resolutions, types.Height) {
	view, message := n.getView(), new(zuvarov1.Resolutions)
	firm, _ := view.Genesis.FindFirm(name)
	var positions []types.Position
	n.update(func() { positions = slices.Clone(n.resolutions) })
	for _, position := range positions {
		if position.Height > view.GetHeight() || n.faults.Load().hidesResolutions {
			break
		}
		block := view.Blocks[position.Height-1]
		if outcome := block.Outcomes[position.Index]; outcome.Firm == firm && isSelected(position, outcome.GetReference()) {
			message.Blocks = append(message.Blocks, newConfirmedBlock(block))
			message.Proofs = append(message.Proofs, &zuvarov1.OutcomeProof{
				Position: newPosition(position), Outcome: outcome.AppendTo(nil), Proof: proveRange(block, position.Index, 1),
			})
		}
	}
	return message, view.GetHeight()
}

func (n *fakeNode) FindResolutions(_ context.Context, request *connect.Request[zuvarov1.FindResolutionsRequest]) (*connect.Response[zuvarov1.FindResolutionsResponse], error) {
	if code := n.faults.Load().resolutionError; code != 0 {
		return nil, newCallError(code)
	}
	resolutions, _ := n.proveResolutions(request.Msg.GetFirm(), func(_ types.Position, reference string) bool {
		return slices.ContainsFunc(request.Msg.GetOutcomes(), func(interim *zuvarov1.InterimOutcome) bool { return interim.GetReference() == reference })
	})
	return connect.NewResponse(&zuvarov1.FindResolutionsResponse{Resolutions: resolutions}), nil
}

// ReadResolutions returns one block at a time, so that a client with an old cursor falls behind.
func (n *fakeNode) ReadResolutions(ctx context.Context, request *connect.Request[zuvarov1.ReadResolutionsRequest]) (*connect.Response[zuvarov1.ReadResolutionsResponse], error) {
	if code := n.faults.Load().resolutionError; code != 0 {
		return nil, newCallError(code)
	}
	cursorHeight := types.Height(request.Msg.GetCursor().GetHeight())
	for time.Sleep(fakeBlockInterval); n.getView().GetHeight() < cursorHeight && ctx.Err() == nil; {
		time.Sleep(fakeBlockInterval / 4)
	}
	resolutions, height := n.proveResolutions(request.Msg.GetFirm(), func(position types.Position, _ string) bool { return position.Height == cursorHeight })
	return connect.NewResponse(&zuvarov1.ReadResolutionsResponse{
		Resolutions: resolutions, NextCursor: newPosition(types.Position{Height: cursorHeight + 1}), Height: uint64(height),
	}), nil
}
