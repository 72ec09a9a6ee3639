package api

import (
	"context"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxEpochProofBytes ends a page of epoch proofs.
const maxEpochProofBytes = 1 << 20

// GetCommit implements zuvarov1connect.ChainServiceHandler.
func (s *service) GetCommit(ctx context.Context, request *connect.Request[zuvarov1.GetCommitRequest]) (*connect.Response[zuvarov1.GetCommitResponse], error) {
	height := types.Height(request.Msg.Height)
	if height == 0 {
		height = max(s.History.GetHeight(), 1)
	}
	if err := s.waitForHeight(ctx, height); err != nil {
		return nil, err
	}
	commit, err := s.readCommit(ctx, height)
	if err != nil {
		return nil, err
	}
	response := &zuvarov1.GetCommitResponse{
		Height: uint64(height), BlockHash: commit.Header.GetHash().String(), BlockTimeMs: int64(commit.Header.Payload.Time),
		Commit: commit.AppendTo(nil),
	}
	if request.Msg.IncludeProofFile {
		// The file grows with the changes of the validator set.
		if err := getCall(ctx).enterLane(ctx, readLane, 0); err != nil {
			return nil, err
		}
		file := s.LightClient.NewCommitFile(commit)
		if file.CanHaveParent(s.LightClient.GetAnchor().GetEpochLength()) {
			// The proof is complete without the parent, which a node that joined at this height lacks.
			if parent, err := s.readCommit(ctx, height-1); err == nil {
				file.Parent = parent
			}
		}
		response.ProofFile = string(file.Encode())
	}
	return connect.NewResponse(response), nil
}

// ListEpochProofs implements zuvarov1connect.ChainServiceHandler.
func (s *service) ListEpochProofs(_ context.Context, request *connect.Request[zuvarov1.ListEpochProofsRequest],
) (*connect.Response[zuvarov1.ListEpochProofsResponse], error) {
	proofs := s.LightClient.GetEpochProofs()
	response := &zuvarov1.ListEpochProofsResponse{TotalCount: uint64(len(proofs))}
	if proofs = proofs[min(request.Msg.Offset, response.TotalCount):]; request.Msg.TargetEpoch != 0 {
		proofs = s.LightClient.GetEpochProofsBetween(types.Epoch(request.Msg.Offset), types.Epoch(request.Msg.TargetEpoch))
	}
	for index, size := 0, 0; index < len(proofs) && size < maxEpochProofBytes; index++ {
		encoded := proofs[index].AppendTo(nil)
		response.EpochProofs, size = append(response.EpochProofs, encoded), size+len(encoded)
	}
	return connect.NewResponse(response), nil
}

// GetValidatorSet implements zuvarov1connect.ChainServiceHandler.
func (s *service) GetValidatorSet(_ context.Context, request *connect.Request[zuvarov1.GetValidatorSetRequest],
) (*connect.Response[zuvarov1.GetValidatorSetResponse], error) {
	height := types.Height(request.Msg.Height)
	if height == 0 {
		height = s.History.GetHeight() + 1
	}
	validators, err := s.LightClient.GetValidators(height)
	if err != nil {
		return nil, newError(codeNodeBehind, "node at height %d does not know the validators of height %d yet", s.History.GetHeight(), height)
	}
	response := &zuvarov1.GetValidatorSetResponse{
		Height: uint64(height), ValidatorSet: validators.AppendTo(nil), TotalPower: uint64(validators.GetTotalPower()),
	}
	for _, validator := range validators.GetValidators() {
		response.Validators = append(response.Validators, &zuvarov1.Validator{Name: validator.Name, Firm: validator.Firm, Power: uint64(validator.Power)})
	}
	return connect.NewResponse(response), nil
}

// GetHistoryProofs implements zuvarov1connect.ChainServiceHandler.
func (s *service) GetHistoryProofs(ctx context.Context, request *connect.Request[zuvarov1.GetHistoryProofsRequest],
) (*connect.Response[zuvarov1.GetHistoryProofsResponse], error) {
	if err := checkCount("heights", len(request.Msg.Heights), zuvarov1.MaxHistoryProofs); err != nil {
		return nil, err
	}
	contextHeight, heights := types.Height(request.Msg.ContextHeight), make([]types.Height, len(request.Msg.Heights))
	for index, height := range request.Msg.Heights {
		if heights[index] = types.Height(height); height < 1 || heights[index] >= contextHeight {
			return nil, newError(codeInvalidRequest, "heights[%d] is %d, expected at least 1 and less than context_height %d", index, height, contextHeight)
		}
	}
	if len(heights) == 0 {
		return nil, newError(codeInvalidRequest, "heights is empty")
	}
	if err := s.waitForHeight(ctx, contextHeight-1); err != nil {
		return nil, err
	}
	proofs, err := s.ProveHistory(heights, contextHeight)
	if err != nil {
		s.Logger.Debug("cannot serve history proofs", "error", err)
		return nil, newError(codeNodeBehind, "the node is still fetching the block hashes below height %d", contextHeight)
	}
	response := new(zuvarov1.GetHistoryProofsResponse)
	if hash := s.History.FindNextContextHash(heights[0]); !hash.IsZero() {
		response.NextContextHash = hash[:]
	}
	for _, proof := range proofs {
		response.HistoryProofs = append(response.HistoryProofs, proof.Encode())
	}
	return connect.NewResponse(response), nil
}
