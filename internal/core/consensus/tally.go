package consensus

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// tally counts the votes of one step, at most one for each validator, and aggregates them. Votes are
// not verified singly: each came over its signer's authenticated link, so it can mask nobody else's.
type tally struct {
	chainID    types.Hash
	scheme     types.Scheme
	validators *types.ValidatorSet
	voters     types.Bitmap
	groups     map[types.Statement]*voteGroup
	// onInvalidVote is called with the index of a validator whose signature is invalid.
	onInvalidVote func(index int)
}

// voteGroup is the votes for one statement.
type voteGroup struct {
	votes []talliedVote
	power types.Power
	// certificate is the verified aggregate of the first certifiedCount votes.
	certificate    *types.SignedStatement
	certifiedCount int
}

type talliedVote struct {
	index     int
	signature crypto.BLSSignature
}

func (m *Machine) newTally(validators *types.ValidatorSet) *tally {
	return &tally{
		chainID: m.view.ChainID, scheme: m.config.Scheme, validators: validators,
		voters: types.NewBitmap(validators.GetCount()), groups: map[types.Statement]*voteGroup{},
		onInvalidVote: func(index int) { m.distrustPeer(validators.GetValidator(index).NodeKey) },
	}
}

// addVote counts the vote of the validator at index, unless it has voted in this step.
func (t *tally) addVote(index int, vote types.SignedStatement) {
	if t.voters.Contains(index) {
		return
	}
	t.voters.Add(index)
	group := t.groups[vote.Statement]
	if group == nil {
		group = new(voteGroup)
		t.groups[vote.Statement] = group
	}
	group.votes = append(group.votes, talliedVote{index: index, signature: vote.Signature})
	group.power += t.validators.GetValidator(index).Power
}

// buildCertificate returns the verified aggregate of all valid votes for statement, or nil if they
// are no quorum. It costs one pairing check, and bisects only if that fails.
func (t *tally) buildCertificate(statement types.Statement) *types.SignedStatement {
	group := t.groups[statement]
	for group != nil && t.validators.IsQuorum(group.power) {
		if group.certifiedCount == len(group.votes) {
			return group.certificate
		}
		if certificate := t.aggregateVotes(statement, group.votes); certificate != nil {
			group.certificate, group.certifiedCount = certificate, len(group.votes)
			return certificate
		}
		validVotes := t.removeInvalidVotes(statement, group, group.votes[group.certifiedCount:])
		if len(validVotes) == len(group.votes)-group.certifiedCount {
			// Valid votes can only fail together if their keys sum to infinity. Another vote changes the sum.
			return group.certificate
		}
		group.votes = append(group.votes[:group.certifiedCount], validVotes...)
	}
	return nil
}

// aggregateVotes returns the sum of votes if it verifies, and nil otherwise.
func (t *tally) aggregateVotes(statement types.Statement, votes []talliedVote) *types.SignedStatement {
	signers, signatures := types.NewBitmap(t.validators.GetCount()), make([]crypto.BLSSignature, len(votes))
	for offset, vote := range votes {
		signers.Add(vote.index)
		signatures[offset] = vote.signature
	}
	signature, err := t.scheme.Aggregate(signatures)
	sum := &types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{Signers: signers, Signature: signature}}
	if err != nil || sum.Verify(t.scheme, t.chainID, t.validators) != nil {
		return nil
	}
	return sum
}

// removeInvalidVotes bisects votes, whose sum is invalid, and returns the parts whose sums are valid.
func (t *tally) removeInvalidVotes(statement types.Statement, group *voteGroup, votes []talliedVote) []talliedVote {
	var validVotes []talliedVote
	for _, half := range [][]talliedVote{votes[:len(votes)/2], votes[len(votes)/2:]} {
		switch {
		case len(half) == 0 || t.aggregateVotes(statement, half) != nil:
			validVotes = append(validVotes, half...)
		case len(half) == 1:
			group.power -= t.validators.GetValidator(half[0].index).Power
			t.onInvalidVote(half[0].index)
		default:
			validVotes = append(validVotes, t.removeInvalidVotes(statement, group, half)...)
		}
	}
	return validVotes
}
