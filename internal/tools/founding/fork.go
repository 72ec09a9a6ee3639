package founding

import (
	"cmp"
	"errors"
	"fmt"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Fork is a verified conflict between two branches.
type Fork struct {
	// Height is the first height that the proof disputes.
	Height       types.Height
	CulpritFirms []string
}

// VerifyFork checks that files, which are one evidence file or two proofs, show a fork of the node's chain.
func (n *StoppedNode) VerifyFork(files [][]byte) (*Fork, error) {
	verdict := verify.CheckProofs(n.lightClient.GetAnchor(), files...)
	if !verdict.IsFork {
		return nil, fmt.Errorf("the files show no fork: their verdict is %s %s", verdict.Result, verdict.Reason)
	}
	fork := &Fork{Height: verdict.Height}
	for _, culprit := range verdict.Culprits {
		fork.CulpritFirms = append(fork.CulpritFirms, culprit.Firm)
	}
	return fork, nil
}

// FindFork returns the fork at the first height at which n and other have committed different blocks.
func (n *StoppedNode) FindFork(other *StoppedNode) (*Fork, error) {
	var readErr error
	var files [][]byte
	sort.Search(int(min(n.log.GetTip(), other.log.GetTip())), func(index int) bool {
		own, ownErr := n.readCommitFile(types.Height(index + 1))
		foreign, foreignErr := other.readCommitFile(types.Height(index + 1))
		if readErr = cmp.Or(readErr, ownErr, foreignErr); readErr != nil || own.Header == foreign.Header {
			return false
		}
		files = [][]byte{own.Encode(), foreign.Encode()} // Each later match has a lower height.
		return true
	})
	if readErr != nil {
		return nil, readErr
	}
	if files == nil {
		return nil, errors.New("the two nodes are on one branch")
	}
	return n.VerifyFork(files)
}

func (n *StoppedNode) readCommitFile(height types.Height) (*verify.ProofFile, error) {
	commit, err := n.log.GetFullHistory().ReadCommit(height)
	if err != nil {
		return nil, err
	}
	return n.lightClient.NewCommitFile(&verify.CommitProof{Header: commit.Header, Commit: commit.Certificate}), nil
}
