package signer_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signer"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var validators = chaintest.NewFixture(chaintest.Options{}).Genesis.Validators

func getContext(height types.Height) *types.Context {
	return &types.Context{Height: height, ParentTime: types.Time(1000 * height)}
}

func getPrevote(height types.Height, round types.Round, value byte) types.Statement {
	header := types.Header{Context: *getContext(height), Payload: types.Payload{TransactionRoot: types.Hash{value}}}
	return header.GetStatement(types.Prevote, round)
}

func newEnabledSigner(t *testing.T, height types.Height) *signer.Signer {
	guard := signer.New(modelscheme.Key(0), types.Hash{}, consensus.NewVotingState())
	guard.Enable(consensus.Position{Height: 1})
	if err := guard.Advance(getContext(height), 0); err != nil {
		t.Fatal(err)
	}
	return guard
}

func TestConcurrentConflictingRequestsReleaseOneSignature(t *testing.T) {
	guard := newEnabledSigner(t, 5)
	var releasedCount atomic.Int32
	var group sync.WaitGroup
	for value := range byte(64) {
		group.Go(func() {
			if first, err := guard.Sign(getPrevote(5, 0, value), validators); err == nil {
				releasedCount.Add(1)
				if second, err := guard.Sign(getPrevote(5, 0, value), validators); err != nil || second != first {
					t.Errorf("identical request is not repeated: %v", err)
				}
			}
		})
	}
	if group.Wait(); releasedCount.Load() != 1 {
		t.Errorf("%d signatures were released", releasedCount.Load())
	}
}

func TestSignerRefusesEveryClassOfEvidence(t *testing.T) {
	guard := newEnabledSigner(t, 5)
	otherContext := getContext(5)
	otherContext.StateRoot[0] = 1
	sign := func(statement types.Statement) error {
		_, err := guard.Sign(statement, validators)
		return err
	}
	for name, err := range map[string]error{
		"lower height":               guard.Advance(getContext(4), 9),
		"second context":             guard.Advance(otherContext, 1),
		"time that does not rise":    guard.Advance(&types.Context{Height: 6, ParentTime: 5000}, 0),
		"vote with another context":  sign((&types.Header{Context: *otherContext}).GetStatement(types.Precommit, 0)),
		"vote in an unsaved round":   sign(getPrevote(5, 1, 0)),
		"confirm of another context": sign(getContext(4).GetConfirmStatement(otherContext)),
		"confirm of an open height":  sign(getContext(5).GetConfirmStatement(getContext(6))),
	} {
		if !errors.Is(err, signer.ErrRefused) {
			t.Errorf("%s gives %v", name, err)
		}
	}
	if err := sign(getContext(4).GetConfirmStatement(getContext(5))); err != nil {
		t.Errorf("confirm of the parent gives %v", err)
	}
}

func TestRestartedSignerStaysAboveItsRecord(t *testing.T) {
	record := &consensus.VotingState{Position: consensus.Position{Height: 5, Round: 2}, ContextHash: getContext(5).GetHash(), ParentTime: 5000}
	guard := signer.New(modelscheme.Key(0), types.Hash{}, record)
	if _, err := guard.Sign(types.Statement{Type: types.Timeout, Height: 5, Round: 2}, validators); err == nil {
		t.Error("signer signs before Enable")
	}
	guard.Enable(consensus.Position{Height: 1})
	for _, step := range []struct {
		height    types.Height
		round     types.Round
		isAllowed bool
	}{{5, 2, false}, {5, 3, false}, {5, 4, true}, {6, 0, false}, {6, 1, true}, {7, 0, true}} {
		if err := guard.Advance(getContext(step.height), step.round); err != nil {
			t.Fatal(err)
		}
		if _, err := guard.Sign(getPrevote(step.height, step.round, 0), validators); (err == nil) != step.isAllowed {
			t.Errorf("height %d, round %d gives %v", step.height, step.round, err)
		}
	}
}

func TestSignerUsesTheKeyThatIsInTheSet(t *testing.T) {
	guard, statement := newEnabledSigner(t, 5), getPrevote(5, 0, 0)
	rotated := chaintest.Must(types.NewValidatorSet([]types.Validator{chaintest.NewValidator("v000", 0, 9, 1)}))
	if _, err := guard.Sign(statement, rotated); err == nil || guard.FindSelf(rotated) != -1 {
		t.Fatal("the signer signs for a set without its key")
	}
	guard.AddKey(modelscheme.Key(9))
	for key, set := range map[modelscheme.Key]*types.ValidatorSet{0: validators, 9: rotated} {
		if signature, err := guard.Sign(statement, set); err != nil || signature != key.Sign(statement.GetSigningBytes(types.Hash{})) {
			t.Errorf("the signature for the set of key %d is another key's, or failed: %v", key, err)
		}
	}
}
