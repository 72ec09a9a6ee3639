package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxAncestorReads bounds the concurrent calls of ExtendCheckpoint.
const maxAncestorReads = 16

// GetCheckpoint returns the latest block and its verified validator set, as a trust anchor for the offline verifiers.
// It selects that block as GetCommitProof does, but only from nodes that show that they are current.
func (c *Client) GetCheckpoint(ctx context.Context) (*verify.Checkpoint, error) {
	if err := c.verifyCurrentCommit(ctx, c.selectOwnFirm("")); err != nil {
		return nil, fmt.Errorf("a checkpoint needs nodes that confirm with a quorum that they are current: %w", err)
	}
	file, err := c.GetCommitProof(ctx, c.GetVerifiedHeight())
	if err != nil {
		return nil, err
	}
	return c.chain.lightClient.ExportCheckpoint(c.GetGenesis(), &file.CommitProof)
}

// ExtendCheckpoint adds the ancestors of heights, from verify.ListRequiredAncestors, to checkpoint. It checks every answer
// against the checkpoint's block, so it trusts no node. It ignores heights above that block.
func (c *Client) ExtendCheckpoint(ctx context.Context, checkpoint *verify.Checkpoint, heights []types.Height) error {
	if chainID := c.GetGenesis().GetChainID(); checkpoint.ChainID != chainID {
		return fmt.Errorf("the checkpoint is for chain %s, the client for chain %s", checkpoint.ChainID, chainID)
	}
	block := checkpoint.Block
	if block == nil {
		return errors.New("the checkpoint pins no block; export it again with zuvaro checkpoint export")
	}
	heights = block.ListMissingAncestors(heights)
	ancestors, paths := make([]verify.Ancestor, len(heights)), make([][]types.Hash, 0, len(heights))
	for page := range slices.Chunk(heights, zuvarov1.MaxHistoryProofs) {
		proofs, err := readFromAnyNode(ctx, c, func(ctx context.Context, n *node) ([]*verify.HistoryProof, error) {
			return n.fetchHistoryProofs(ctx, &block.Header.Context, page)
		})
		if err != nil {
			return fmt.Errorf("history proofs from height %d: %w", page[0], err)
		}
		readers, readContext := errgroup.WithContext(ctx)
		readers.SetLimit(maxAncestorReads)
		for _, proof := range proofs {
			ancestor := &ancestors[len(paths)]
			paths = append(paths, proof.Path)
			readers.Go(func() (err error) {
				*ancestor, err = readFromAnyNode(readContext, c, func(ctx context.Context, n *node) (verify.Ancestor, error) { return n.fetchAncestor(ctx, proof) })
				return err
			})
		}
		if err := readers.Wait(); err != nil {
			return fmt.Errorf("headers from height %d: %w", page[0], err)
		}
	}
	return block.AddAncestors(ancestors, paths)
}

// readFromAnyNode returns the first answer of send, which verifies it.
func readFromAnyNode[Answer any](ctx context.Context, c *Client, send func(context.Context, *node) (Answer, error)) (Answer, error) {
	return quorumRead[Answer]{ownFirm: c.selectOwnFirm(""), send: send, isProven: func(Answer) bool { return true }}.fetchAnswer(ctx, c)
}

// fetchHistoryProofs returns the verified proof of each of heights under the history root of later.
func (n *node) fetchHistoryProofs(ctx context.Context, later *types.Context, heights []types.Height) ([]*verify.HistoryProof, error) {
	request := &zuvarov1.GetHistoryProofsRequest{ContextHeight: uint64(later.Height)}
	for _, height := range heights {
		request.Heights = append(request.Heights, uint64(height))
	}
	response, err := n.Chain.GetHistoryProofs(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	proofs := make([]*verify.HistoryProof, len(heights))
	if count := len(response.Msg.HistoryProofs); count != len(heights) {
		return nil, fmt.Errorf("%w: got %d history proofs, expected %d", verify.ErrInvalid, count, len(heights))
	}
	for index, encoded := range response.Msg.HistoryProofs {
		if proofs[index], err = verify.DecodeHistoryProof(encoded); err != nil || proofs[index].Height != heights[index] {
			return nil, fmt.Errorf("%w: the history proof of height %d is malformed or of another height", verify.ErrInvalid, heights[index])
		}
		if err := proofs[index].Verify(later); err != nil {
			return nil, err
		}
	}
	return proofs, nil
}

// fetchAncestor returns the preimage of the block hash of proof.
func (n *node) fetchAncestor(ctx context.Context, proof *verify.HistoryProof) (verify.Ancestor, error) {
	response, err := n.Chain.GetCommit(ctx, connect.NewRequest(&zuvarov1.GetCommitRequest{Height: uint64(proof.Height)}))
	if err != nil {
		return verify.Ancestor{}, err
	}
	commit, err := verify.DecodeCommitProof(response.Msg.Commit)
	if err != nil || commit.Header.GetHash() != proof.BlockHash {
		return verify.Ancestor{}, fmt.Errorf("%w: the header of height %d does not have the hash %s", verify.ErrInvalid, proof.Height, proof.BlockHash)
	}
	return verify.NewAncestor(&commit.Header), nil
}
