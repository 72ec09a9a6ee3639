package signer_test

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signer"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const epochLength types.EpochLength = 10

var validators = chaintest.NewFixture(chaintest.Options{}).Genesis.Validators

var nodeKey = chaintest.GetNodeKey(0).GetPublicKey()

func getContext(height types.Height) *types.Context {
	return &types.Context{Height: height, ParentTime: types.Time(1000 * height)}
}

func getPrevote(height types.Height, round types.Round, value byte) types.Statement {
	header := types.Header{Context: *getContext(height), Payload: types.Payload{TransactionRoot: types.Hash{value}}}
	return header.GetStatement(types.Prevote, round)
}

// branch stores the heights from first on. Its contexts are those of getContext, unless replaced holds another.
type branch struct {
	first    types.Height
	replaced map[types.Height]*types.Context
}

func (b *branch) IsStored(first, _ types.Height) bool { return first >= b.first }

func (b *branch) getContext(height types.Height) *types.Context {
	return cmp.Or(b.replaced[height], getContext(height))
}

func (b *branch) FindContextHash(height types.Height) (types.Hash, bool) {
	return b.getContext(height).GetHash(), true
}

func getParentCommit(height types.Height) *types.SignedStatement {
	return &types.SignedStatement{Statement: types.Statement{ContextHash: getContext(height - 1).GetHash()}}
}

func advanceSigner(guard *signer.Signer, context *types.Context, round types.Round) error {
	_, err := guard.Advance(context, round, getParentCommit(context.Height))
	return err
}

func newEnabledSigner(t *testing.T, height types.Height) *signer.Signer {
	guard := signer.New(modelscheme.Key(0), nodeKey, types.Hash{}, epochLength, consensus.NewVotingState(), &branch{first: 1})
	guard.Enable(consensus.Position{Height: 1})
	if err := advanceSigner(guard, getContext(height), 0); err != nil {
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

// That is why the signers of two commits with a broken parent link cannot be named.
func TestHonestSignerPrecommitsTheChildOfABlockThatItDidNotPrecommit(t *testing.T) {
	guard := newEnabledSigner(t, 5)
	precommitted, committed := types.Header{Context: *getContext(5)}, types.Header{Context: *getContext(5), Payload: types.Payload{Time: 6000}}
	child := types.Header{Context: *getContext(6)}
	child.Context.ParentHash = committed.GetHash()
	_, firstErr := guard.Sign(precommitted.GetStatement(types.Precommit, 0), validators)
	_, advanceErr := guard.Advance(&child.Context, 0, &types.SignedStatement{Statement: committed.GetStatement(types.Precommit, 1)})
	_, secondErr := guard.Sign(child.GetStatement(types.Precommit, 0), validators)
	if err := errors.Join(firstErr, advanceErr, secondErr); err != nil {
		t.Error(err)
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
		"lower height":               advanceSigner(guard, getContext(4), 9),
		"second context":             advanceSigner(guard, otherContext, 1),
		"time that does not rise":    advanceSigner(guard, &types.Context{Height: 6, ParentTime: 5000}, 0),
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
	guard := signer.New(modelscheme.Key(0), nodeKey, types.Hash{}, epochLength, record, &branch{first: 1})
	if _, err := guard.Sign(types.Statement{Type: types.Timeout, Height: 5, Round: 2}, validators); err == nil {
		t.Error("signer signs before Enable")
	}
	guard.Enable(consensus.Position{Height: 1})
	for _, step := range []struct {
		height    types.Height
		round     types.Round
		isAllowed bool
	}{{5, 2, false}, {5, 3, false}, {5, 4, true}, {6, 0, false}, {6, 1, true}, {7, 0, true}} {
		if err := advanceSigner(guard, getContext(step.height), step.round); err != nil {
			t.Fatal(err)
		}
		if _, err := guard.Sign(getPrevote(step.height, step.round, 0), validators); (err == nil) != step.isAllowed {
			t.Errorf("height %d, round %d gives %v", step.height, step.round, err)
		}
	}
}

func TestSignerUsesTheKeyThatIsInTheSet(t *testing.T) {
	guard, statement := newEnabledSigner(t, 5), getPrevote(5, 0, 0)
	rotated := chaintest.Must(types.NewValidatorSet([]types.Validator{newRotatedValidator()}))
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

// restartSigner advances a new signer through heights, and returns one that starts from its stored record.
func restartSigner(stored *branch, heights ...types.Height) *signer.Signer {
	guard, record := signer.New(modelscheme.Key(0), nodeKey, types.Hash{}, epochLength, consensus.NewVotingState(), stored), new(consensus.VotingState)
	for _, height := range heights {
		context := getContext(height)
		jumps := chaintest.Must(guard.Advance(context, 0, getParentCommit(height)))
		record = &consensus.VotingState{Position: consensus.Position{Height: height}, ContextHash: context.GetHash(), ParentTime: context.ParentTime, Jumps: jumps}
	}
	guard = signer.New(modelscheme.Key(0), nodeKey, types.Hash{}, epochLength, chaintest.Must(consensus.DecodeVotingState(record.Encode())), stored)
	guard.Enable(record.Position)
	return guard
}

func TestConfirmOfASkippedHeightCannotContradictEarlierVotes(t *testing.T) {
	backdated := map[types.Height]*types.Context{7: {Height: 7, ParentTime: 5000}}
	forked := map[types.Height]*types.Context{5: {Height: 5, ParentTime: 5001}}
	for name, test := range map[string]struct {
		stored    branch
		height    types.Height
		isAllowed bool
	}{
		"backfilled height":                       {branch{first: 7}, 7, true},
		"own height below a closed gap":           {branch{first: 1}, 4, true},
		"height below a gap":                      {branch{first: 8}, 7, false},
		"time below that of an earlier vote":      {branch{first: 7, replaced: backdated}, 7, false},
		"other context of a signed height":        {branch{first: 5, replaced: forked}, 5, false},
		"parent of another signed context":        {branch{first: 4, replaced: forked}, 4, false},
		"later height of the branch after a fork": {branch{first: 5, replaced: forked}, 7, true},
	} {
		guard := restartSigner(&test.stored, 4, 5, 20, 21, 40, 41)
		_, err := guard.Sign(test.stored.getContext(test.height).GetConfirmStatement(test.stored.getContext(test.height+1)), validators)
		if (err == nil) != test.isAllowed {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestSignerConfirmsNothingBelowTheJumpsThatItHolds(t *testing.T) {
	var heights []types.Height
	for index := range types.Height(consensus.MaxJumps + 2) {
		heights = append(heights, 10*(index+1))
	}
	guard := restartSigner(&branch{first: 1}, heights...)
	for height, isAllowed := range map[types.Height]bool{15: false, 20: false, 21: true} {
		if _, err := guard.Sign(getContext(height).GetConfirmStatement(getContext(height+1)), validators); (err == nil) != isAllowed {
			t.Errorf("height %d gives %v", height, err)
		}
	}
}

// TestNoAcceptedContextsDenyAHandover offers random contexts of both versions, as a faulty quorum can by snapshots, with a restart before each.
func TestNoAcceptedContextsDenyAHandover(t *testing.T) {
	random, comparedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		record := consensus.NewVotingState()
		var accepted []types.Header
		for height := types.Height(3); height < 60; height += types.Height(5 + 5*random.IntN(2)) { // Every second height is a cutoff.
			context := getContext(height)
			if context.NextValidatorsHash[0] = byte(random.IntN(2)); random.IntN(4) > 0 {
				context.Version, context.ValidatorsEpoch = types.ContextVersion2, types.Epoch(random.IntN(6))
			}
			guard := signer.New(modelscheme.Key(0), nodeKey, types.Hash{}, epochLength, chaintest.Must(consensus.DecodeVotingState(record.Encode())), nil)
			if advanceSigner(guard, context, 0) != nil {
				continue
			}
			record = (&consensus.VotingState{Position: consensus.Position{Height: height}, ContextHash: context.GetHash(), ParentTime: context.ParentTime}).
				WithMinValidatorsEpoch(context, epochLength)
			header := types.Header{Context: *context}
			for _, earlier := range accepted {
				evidence := types.Evidence{Contexts: &[2]types.Context{earlier.Context, header.Context}}
				evidence.First.Statement, evidence.Second.Statement = earlier.GetStatement(types.Precommit, 0), header.GetStatement(types.Precommit, 0)
				if _, isConflict := verify.ClassifyEvidence(&evidence, epochLength); isConflict {
					t.Fatalf("the signer accepted %+v and then %+v", earlier.Context, header.Context)
				}
				comparedCount++
			}
			accepted = append(accepted, header)
		}
	}
	if comparedCount < 5000 {
		t.Errorf("compared %d pairs, expected at least 5000", comparedCount)
	}
}

func TestSignerFollowsAChainThroughHandoversAndAnUpgradeAtAnyHeight(t *testing.T) {
	for upgradeHeight := types.Height(1); upgradeHeight <= 25; upgradeHeight++ {
		guard, parent := newEnabledSigner(t, 1), getContext(1)
		for height := types.Height(2); height <= 60; height++ {
			context := getContext(height)
			if epoch := epochLength.GetEpoch(height); height >= epochLength.GetCutoffHeight(epoch) && epoch%3 == 1 {
				context.NextValidatorsHash[0] = 1
			}
			if height > upgradeHeight {
				context.Version, context.ValidatorsEpoch = types.ContextVersion2, parent.DeriveValidatorsEpoch(epochLength)
			}
			if err := advanceSigner(guard, context, 0); err != nil {
				t.Fatalf("upgrade at height %d: %v", upgradeHeight, err)
			}
			parent = context
		}
		if parent.ValidatorsEpoch != 5 {
			t.Errorf("upgrade at height %d: the last set is in force since epoch %d, expected 5", upgradeHeight, parent.ValidatorsEpoch)
		}
	}
}

// newRotatedValidator returns the signer's entry after a rotation from key 0 to key 9.
func newRotatedValidator() types.Validator {
	validator := chaintest.NewValidator("v000", 0, 9, 1)
	validator.NodeKey = nodeKey
	return validator
}

func TestSignerIgnoresAnotherValidatorsEntryWithItsRetiredKey(t *testing.T) {
	guard, statement := newEnabledSigner(t, 5), getPrevote(5, 0, 0)
	guard.AddKey(modelscheme.Key(9))
	claimant := chaintest.NewValidator("v003", 3, 0, 1)
	claimant.NodeKey = chaintest.GetNodeKey(3).GetPublicKey()

	set := chaintest.Must(types.NewValidatorSet([]types.Validator{newRotatedValidator(), claimant}))
	if expected, _ := set.FindNodeKey(nodeKey); guard.FindSelf(set) != expected {
		t.Errorf("FindSelf returns %d, expected %d", guard.FindSelf(set), expected)
	}
	if signature, err := guard.Sign(statement, set); err != nil || signature != modelscheme.Key(9).Sign(statement.GetSigningBytes(types.Hash{})) {
		t.Errorf("the signature is not that of the current key; the error is %v", err)
	}

	set = chaintest.Must(types.NewValidatorSet([]types.Validator{claimant}))
	if _, err := guard.Sign(statement, set); !errors.Is(err, signer.ErrRefused) || guard.FindSelf(set) != -1 {
		t.Errorf("in a set without the node, FindSelf returns %d and Sign returns %v", guard.FindSelf(set), err)
	}
}
