package consensus

import (
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// tally counts the votes of one step, and aggregates them. From each validator it takes one vote and, in a large set, one
// sum of votes of its group. They are not verified singly: each came over its sender's authenticated link, and an invalid
// one is found and removed, so it can mask nobody else's.
type tally struct {
	factory    *tallyFactory
	scheme     types.Scheme
	validators *types.ValidatorSet
	// voters have sent their own vote, and sums holds the largest sum of each sender.
	voters types.Bitmap
	sums   map[int]*talliedVote
	groups map[types.Statement]*voteGroup
	// isEnough reports whether votes of power make a certificate.
	isEnough func(types.Power) bool
	// getSigningBytes returns what the votes for a statement sign.
	getSigningBytes func(types.Statement) []byte
	// newMessage returns the message of a vote or a sum.
	newMessage func(types.SignedStatement) Message
	// isCertified, if set, reports whether a quorum's aggregate has made the votes needless.
	isCertified func() bool
	// onChecked follows a background check.
	onChecked func(*voteGroup)
}

// voteGroup is the votes for one statement.
type voteGroup struct {
	statement types.Statement
	message   []byte
	votes     []*talliedVote
	// signers is the union of votes, and power is theirs.
	signers types.Bitmap
	power   types.Power
	// certificate is the best verified aggregate so far, and isCurrent says that votes has not changed since the last attempt.
	certificate *types.SignedStatement
	isCurrent   bool
	// hasInvalidVote is set once an aggregate has failed. All further votes are then checked in the background.
	hasInvalidVote, isChecking bool
	// step is set if this node is an aggregator of some of the votes.
	step *aggregatedStep
}

// talliedVote is one vote or one sum. A background check reads only its first fields, which never change.
type talliedVote struct {
	sender    int
	signers   []int
	signature crypto.BLSSignature

	group *voteGroup
	power types.Power
	isSum bool
	// A vote isVerified together with others, unless isVerifiedAlone. isSuspect says that an aggregate with it has failed.
	isVerified, isVerifiedAlone, isSuspect bool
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
	created := &tally{
		factory: f, scheme: f.config.Scheme, validators: validators, isEnough: validators.IsQuorum,
		voters: types.NewBitmap(validators.GetCount()), sums: map[int]*talliedVote{}, groups: map[types.Statement]*voteGroup{},
		getSigningBytes: func(statement types.Statement) []byte { return statement.GetSigningBytes(chainID) },
		newMessage:      func(vote types.SignedStatement) Message { return &VoteMessage{Vote: vote} },
	}
	created.onChecked = created.dispatchVerifiedVote
	return created
}

// findSender returns the index of peer in validators, if vote is that validator's own or, with isSum, has only signers of its group.
func (e *environment) findSender(validators *types.ValidatorSet, peer transport.PeerID, vote types.SignedStatement, isSum bool) (int, bool) {
	index, isValidator := validators.FindNodeKey(peer)
	if !isSum {
		return index, isValidator && vote.Signers.GetCount() == 1 && vote.Signers.Contains(index)
	}
	if !isValidator || !e.isGroupedSet(validators) {
		return 0, false
	}
	signers, group := slices.Collect(vote.Signers.GetIndexes()), schedule.GetGroup(validators, index)
	return index, len(signers) > 0 && group.Contains(signers[0]) && group.Contains(signers[len(signers)-1])
}

// addVote counts the vote of the validator at index, unless it has voted in this step.
func (t *tally) addVote(index int, vote types.SignedStatement) {
	if !t.voters.Contains(index) {
		t.voters.Add(index)
		t.appendVote(vote.Statement, &talliedVote{sender: index, signers: []int{index}, signature: vote.Signature})
	}
}

// addSum counts a sum that findSender has accepted. It replaces an earlier one of sender that has the same statement and fewer signers.
func (t *tally) addSum(sender int, sum types.SignedStatement) {
	added := &talliedVote{sender: sender, signers: slices.Collect(sum.Signers.GetIndexes()), signature: sum.Signature, isSum: true}
	if earlier := t.sums[sender]; earlier != nil {
		if earlier.group.statement != sum.Statement || len(added.signers) <= len(earlier.signers) {
			return
		}
		earlier.group.votes = slices.DeleteFunc(earlier.group.votes, func(held *talliedVote) bool { return held == earlier })
	}
	t.sums[sender] = added
	t.appendVote(sum.Statement, added)
}

func (t *tally) appendVote(statement types.Statement, vote *talliedVote) {
	group := t.groups[statement]
	if group == nil {
		group = &voteGroup{statement: statement, message: t.getSigningBytes(statement), signers: types.NewBitmap(t.validators.GetCount())}
		t.groups[statement] = group
	}
	vote.group, group.votes, group.isCurrent = group, append(group.votes, vote), false
	for _, index := range vote.signers {
		power := t.validators.GetValidator(index).Power
		if vote.power += power; !group.signers.Contains(index) {
			group.signers.Add(index)
			group.power += power
		}
	}
}

// getSignerCount returns the number of validators that a vote or a sum for statement has claimed.
func (t *tally) getSignerCount(statement types.Statement) int {
	if group := t.groups[statement]; group != nil {
		return group.signers.GetCount()
	}
	return 0
}

// buildCertificate returns the verified aggregate of the valid votes for statement, or nil while they are not
// enough. It costs one pairing check. If that fails, the invalid votes are found in the background.
func (t *tally) buildCertificate(statement types.Statement) *types.SignedStatement {
	group := t.groups[statement]
	if group == nil || !t.isEnough(group.power) {
		return nil
	}
	if !group.isCurrent {
		group.isCurrent = true
		votes, power := t.selectDisjointVotes(group)
		if t.isEnough(power) && (group.certificate == nil || power > t.validators.SumPower(group.certificate.Signers)) {
			t.certifyVotes(group, votes)
		}
	}
	t.startCheck(group)
	return group.certificate
}

// selectDisjointVotes takes the largest sums first. So the result includes every validator whose own vote may be used.
func (t *tally) selectDisjointVotes(group *voteGroup) (selected []*talliedVote, power types.Power) {
	covered := types.NewBitmap(t.validators.GetCount())
	for _, vote := range slices.SortedStableFunc(slices.Values(group.votes), func(left, right *talliedVote) int { return cmp.Compare(right.power, left.power) }) {
		if (vote.isVerified || !group.hasInvalidVote) && vote.addIfDisjoint(covered) {
			selected, power = append(selected, vote), power+vote.power
		}
	}
	return selected, power
}

// addIfDisjoint adds the signers of v to covered unless that has one of them, and reports whether it did.
func (v *talliedVote) addIfDisjoint(covered types.Bitmap) bool {
	if slices.ContainsFunc(v.signers, covered.Contains) {
		return false
	}
	for _, index := range v.signers {
		covered.Add(index)
	}
	return true
}

// certifyVotes makes the aggregate of votes the group's certificate if it is valid.
func (t *tally) certifyVotes(group *voteGroup, votes []*talliedVote) {
	aggregate, isValid := t.aggregateVotes(group.message, votes)
	if !isValid {
		// Verified votes fail if two invalid ones cancelled out, and a sum has displaced one of them. They also fail
		// if their keys sum to infinity, which another vote changes.
		for _, vote := range group.votes {
			if group.hasInvalidVote && vote.isVerified && !vote.isVerifiedAlone {
				vote.isVerified, vote.isSuspect = false, true
			}
		}
		group.hasInvalidVote = true
		return
	}
	group.certificate = &types.SignedStatement{Statement: group.statement, Aggregate: aggregate}
	for _, vote := range votes {
		vote.isVerified = true
	}
}

// aggregateVotes returns the aggregate of disjoint votes, and whether it signs message. It may run in the background.
func (t *tally) aggregateVotes(message []byte, votes []*talliedVote) (aggregate types.Aggregate, isValid bool) {
	signatures := make([]crypto.BLSSignature, len(votes))
	aggregate.Signers = types.NewBitmap(t.validators.GetCount())
	for offset, vote := range votes {
		vote.addIfDisjoint(aggregate.Signers)
		signatures[offset] = vote.signature
	}
	var err error
	aggregate.Signature, err = t.scheme.Aggregate(signatures)
	return aggregate, err == nil && t.scheme.Verify(types.SignatureCheck{Validators: t.validators, Message: message, Aggregate: aggregate})
}

// startCheck checks unverified votes in the background: one aggregate for each firm, which usually leaves a quorum, and
// later each vote of the firms that failed.
func (t *tally) startCheck(group *voteGroup) {
	if !group.hasInvalidVote || group.isChecking {
		return
	}
	subsets := t.selectSubsets(group)
	if group.isChecking = len(subsets) > 0; !group.isChecking {
		return
	}
	areValid := make([]bool, len(subsets))
	t.factory.emitEffect(RunInBackground{
		Work: func() {
			for offset, subset := range subsets {
				_, areValid[offset] = t.aggregateVotes(group.message, subset)
			}
		},
		Done: func() {
			for offset, subset := range subsets {
				t.recordCheck(group, subset, areValid[offset])
			}
			group.isChecking, group.isCurrent = false, false
			t.onChecked(group)
			t.startCheck(group)
			t.factory.applyRules()
		},
	})
}

// selectSubsets returns the unverified votes that are no suspects, by firm. If there are none, it returns each suspect
// by itself. A sum is always alone, because those of one firm overlap.
func (t *tally) selectSubsets(group *voteGroup) (subsets [][]*talliedVote) {
	var suspects []*talliedVote
	offsets := map[string]int{}
	for _, vote := range group.votes {
		firm := t.validators.GetValidator(vote.sender).Firm
		switch offset, isListed := offsets[firm]; {
		case vote.isVerified:
		case vote.isSuspect:
			suspects = append(suspects, vote)
		case vote.isSum:
			subsets = append(subsets, []*talliedVote{vote})
		case isListed:
			subsets[offset] = append(subsets[offset], vote)
		default:
			offsets[firm], subsets = len(subsets), append(subsets, []*talliedVote{vote})
		}
	}
	if len(subsets) == 0 {
		return slices.Collect(slices.Chunk(suspects, 1))
	}
	return subsets
}

func (t *tally) recordCheck(group *voteGroup, subset []*talliedVote, isValid bool) {
	for _, vote := range subset {
		vote.isVerified, vote.isVerifiedAlone, vote.isSuspect = isValid, isValid && len(subset) == 1, !isValid
	}
	if !isValid && len(subset) == 1 {
		group.votes = slices.DeleteFunc(group.votes, func(held *talliedVote) bool { return held == subset[0] })
		t.factory.filter.distrustPeer(t.validators.GetValidator(subset[0].sender).NodeKey)
	}
}

// dispatchVerifiedVote repeats a verified vote of group, so that its handler uses the result of a background check.
func (t *tally) dispatchVerifiedVote(group *voteGroup) {
	index := slices.IndexFunc(group.votes, func(vote *talliedVote) bool { return vote.isVerified })
	if index < 0 {
		return
	}
	first := group.votes[index]
	aggregate := types.Aggregate{Signers: types.NewBitmap(t.validators.GetCount(), first.signers...), Signature: first.signature}
	message := t.newMessage(types.SignedStatement{Statement: group.statement, Aggregate: aggregate})
	if vote, isVote := message.(*VoteMessage); isVote {
		vote.IsSum = first.isSum
	}
	t.factory.dispatchMessage(t.validators.GetValidator(first.sender).NodeKey, message)
}
