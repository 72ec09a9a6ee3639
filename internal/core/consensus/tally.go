package consensus

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// tally counts the votes of one step, at most one for each validator, and aggregates them. Votes are
// not verified singly: each came over its signer's authenticated link, so it can mask nobody else's.
type tally struct {
	factory    *tallyFactory
	scheme     types.Scheme
	validators *types.ValidatorSet
	voters     types.Bitmap
	groups     map[types.Statement]*voteGroup
	// getSigningBytes returns what the votes for a statement sign.
	getSigningBytes func(types.Statement) []byte
	// newMessage returns the message of a vote. Dispatching it again lets its handler use the result of a background check.
	newMessage func(types.SignedStatement) Message
}

// voteGroup is the votes for one statement.
type voteGroup struct {
	message []byte
	// The verified votes are valid together. power includes the unverified ones, and those being checked.
	verified, unverified []talliedVote
	power, verifiedPower types.Power
	// certificate is the verified aggregate of the first certifiedCount votes of verified.
	certificate    *types.SignedStatement
	certifiedCount int
	// hasInvalidVote is set once a sum has failed. All further votes are then checked in the background.
	hasInvalidVote, isChecking bool
}

type talliedVote struct {
	index     int
	signature crypto.BLSSignature
	// isSuspect says that the sum of its firm's votes has failed.
	isSuspect bool
}

// tallyFactory gives each tally what its background checks need.
type tallyFactory struct {
	*environment

	filter *peerFilter
	// dispatchMessage and applyRules are those of the Machine, to which a finished check is a new event.
	dispatchMessage func(transport.PeerID, Message)
	applyRules      func()
}

func (f *tallyFactory) newTally(validators *types.ValidatorSet) *tally {
	chainID := f.view.ChainID
	return &tally{
		factory: f, scheme: f.config.Scheme, validators: validators,
		voters: types.NewBitmap(validators.GetCount()), groups: map[types.Statement]*voteGroup{},
		getSigningBytes: func(statement types.Statement) []byte { return statement.GetSigningBytes(chainID) },
		newMessage:      func(vote types.SignedStatement) Message { return &VoteMessage{Vote: vote} },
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
		group = &voteGroup{message: t.getSigningBytes(vote.Statement)}
		t.groups[vote.Statement] = group
	}
	group.unverified = append(group.unverified, talliedVote{index: index, signature: vote.Signature})
	group.power += t.validators.GetValidator(index).Power
}

// buildCertificate returns the verified aggregate of the valid votes for statement, or nil while they are no
// quorum. It costs one pairing check. If that fails, the invalid votes are found in the background.
func (t *tally) buildCertificate(statement types.Statement) *types.SignedStatement {
	group := t.groups[statement]
	if group == nil || !t.validators.IsQuorum(group.power) {
		return nil
	}
	if !group.hasInvalidVote && len(group.unverified) > 0 {
		votes := slices.Concat(group.verified, group.unverified)
		if group.hasInvalidVote = !t.certifyVotes(statement, group, votes); !group.hasInvalidVote {
			group.verified, group.unverified, group.verifiedPower = votes, nil, group.power
		}
	} else if len(group.verified) > group.certifiedCount && t.validators.IsQuorum(group.verifiedPower) {
		// Valid votes can fail together only if their keys sum to infinity. Another vote changes the sum.
		t.certifyVotes(statement, group, group.verified)
	}
	t.startCheck(statement, group)
	return group.certificate
}

// certifyVotes makes the sum of votes the group's certificate if it is valid, and reports whether it is.
func (t *tally) certifyVotes(statement types.Statement, group *voteGroup, votes []talliedVote) bool {
	sum, isValid := t.sumVotes(group.message, votes)
	if isValid {
		group.certificate, group.certifiedCount = &types.SignedStatement{Statement: statement, Aggregate: sum}, len(votes)
	}
	return isValid
}

// sumVotes returns the sum of votes, and whether it signs message. It may run in the background.
func (t *tally) sumVotes(message []byte, votes []talliedVote) (sum types.Aggregate, isValid bool) {
	signatures := make([]crypto.BLSSignature, len(votes))
	sum.Signers = types.NewBitmap(t.validators.GetCount())
	for offset, vote := range votes {
		sum.Signers.Add(vote.index)
		signatures[offset] = vote.signature
	}
	var err error
	sum.Signature, err = t.scheme.Aggregate(signatures)
	return sum, err == nil && t.scheme.Verify(types.SignatureCheck{Validators: t.validators, Message: message, Aggregate: sum})
}

// startCheck checks unverified votes in the background: one sum for each firm, which usually leaves a quorum, and
// later each vote of the firms that failed.
func (t *tally) startCheck(statement types.Statement, group *voteGroup) {
	if !group.hasInvalidVote || group.isChecking || len(group.unverified) == 0 {
		return
	}
	subsets := t.takeSubsets(group)
	areValid := make([]bool, len(subsets))
	group.isChecking = true
	t.factory.emitEffect(RunInBackground{
		Work: func() {
			for offset, subset := range subsets {
				_, areValid[offset] = t.sumVotes(group.message, subset)
			}
		},
		Done: func() {
			for offset, subset := range subsets {
				t.recordCheck(group, subset, areValid[offset])
			}
			if group.isChecking = false; len(group.verified) > 0 {
				first := group.verified[0]
				aggregate := types.Aggregate{Signers: types.NewBitmap(t.validators.GetCount(), first.index), Signature: first.signature}
				t.factory.dispatchMessage(t.validators.GetValidator(first.index).NodeKey, t.newMessage(types.SignedStatement{Statement: statement, Aggregate: aggregate}))
			}
			t.startCheck(statement, group)
			t.factory.applyRules()
		},
	})
}

// takeSubsets removes the unverified votes that are no suspects and returns them by firm. If there are none, it
// takes each suspect by itself.
func (t *tally) takeSubsets(group *voteGroup) (subsets [][]talliedVote) {
	offsets := map[string]int{}
	group.unverified = slices.DeleteFunc(group.unverified, func(vote talliedVote) bool {
		if firm := t.validators.GetValidator(vote.index).Firm; !vote.isSuspect {
			if _, isListed := offsets[firm]; !isListed {
				offsets[firm] = len(subsets)
				subsets = append(subsets, nil)
			}
			subsets[offsets[firm]] = append(subsets[offsets[firm]], vote)
		}
		return !vote.isSuspect
	})
	if len(subsets) == 0 {
		subsets, group.unverified = slices.Collect(slices.Chunk(group.unverified, 1)), nil
	}
	return subsets
}

func (t *tally) recordCheck(group *voteGroup, subset []talliedVote, isValid bool) {
	for _, vote := range subset {
		switch validator := t.validators.GetValidator(vote.index); {
		case isValid:
			group.verified, group.verifiedPower = append(group.verified, vote), group.verifiedPower+validator.Power
		case len(subset) > 1:
			vote.isSuspect = true
			group.unverified = append(group.unverified, vote)
		default:
			group.power -= validator.Power
			t.factory.filter.distrustPeer(validator.NodeKey)
		}
	}
}
