package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The aggregation tree splits n validators into about sqrt(n) subtrees, by index modulo the subtree count.
// Prevotes, precommits and confirms go to the subtree's sub-collector, which sends verified, disjoint
// partial aggregates to the collectors and relays certificates down. Timeouts and retries bypass the tree.

// partialFlushDelay is the longest time for which a sub-collector holds a vote.
const partialFlushDelay = 15 * time.Millisecond

// subCollection is a sub-collector's state for one step.
type subCollection struct {
	height     types.Height
	key        tallyKey
	collectors []transport.PeerID
	votes      *tally
	// statements lists the keys of votes.groups in order of arrival.
	statements []types.Statement
	// awaited holds the available, connected members that have not voted.
	awaited                     types.Bitmap
	receivedPower, subtreePower types.Power
	flushAt                     time.Duration
}

func (m *Machine) getSubtreeCount() int {
	return int(math.Ceil(math.Sqrt(float64(m.view.Validators.GetCount()))))
}

// getSubtreeMembers returns the validators in the subtree of the validator at index.
func (m *Machine) getSubtreeMembers(index int) (members []int) {
	subtreeCount := m.getSubtreeCount()
	for member := index % subtreeCount; member < m.view.Validators.GetCount(); member += subtreeCount {
		members = append(members, member)
	}
	return members
}

// getSubCollector returns the first available, connected member of the subtree of index, in an order
// that rotates with the height and round.
func (m *Machine) getSubCollector(index int, round types.Round) int {
	members := m.getSubtreeMembers(index)
	start := int((uint64(m.view.GetHeight()) + uint64(round)) % uint64(len(members)))
	members = slices.Concat(members[start:], members[:start])
	if offset := slices.IndexFunc(members, func(member int) bool { return m.view.IsAvailable(member) && m.isReachable(member) }); offset >= 0 {
		return members[offset]
	}
	return members[max(slices.IndexFunc(members, m.isReachable), 0)]
}

func (m *Machine) sendToSubCollector(vote types.SignedStatement) {
	if index := m.getSubCollector(m.selfIndex, vote.Round); index != m.selfIndex {
		m.sendToPeer(m.getPeer(index), &TreeVoteMessage{Vote: vote})
	} else {
		m.handleTreeVote(m.config.Self, &TreeVoteMessage{Vote: vote})
	}
}

func (m *Machine) handleTreeVote(peer transport.PeerID, message *TreeVoteMessage) {
	vote := message.Vote
	position := Position{vote.Height, vote.Round}
	if vote.Type == types.Confirm {
		position.Height++
	}
	sender, isValidator := m.view.Validators.FindNodeKey(peer)
	switch {
	case vote.Type == types.Proposal || vote.Type == types.Timeout:
	case position.Height > m.view.GetHeight():
		m.deferMessage(peer, Position{Height: position.Height}, message)
	case position.Height < m.view.GetHeight() || !isValidator || m.selfIndex < 0 || !vote.Signers.Fits(m.view.Validators.GetCount()):
	case vote.Round > m.round.number+1:
		m.deferMessage(peer, position, message)
	case vote.Type == types.Confirm && !m.usesTree(m.confirms[vote.Height]):
	case vote.Type != types.Confirm && (m.findCertificate(vote.Statement) != nil || vote.Round+1 < m.round.number):
	case message.IsPartial:
		m.handlePartial(sender, vote)
	case vote.Signers.GetCount() == 1 && vote.Signers.Contains(sender) && (sender-m.selfIndex)%m.getSubtreeCount() == 0:
		m.addSubtreeVote(sender, vote)
	}
}

// usesTree reports whether collection is the parent's, and its validator set is the current one.
func (m *Machine) usesTree(collection *confirmCollection) bool {
	return collection != nil && collection.Statement.Height+1 == m.view.GetHeight() && collection.Validators.GetHash() == m.view.Validators.GetHash()
}

func (m *Machine) findSubCollection(statement types.Statement) *subCollection {
	for _, collection := range m.height.subCollections {
		if collection.height == statement.Height && collection.key == (tallyKey{statement.Type, statement.Round}) {
			return collection
		}
	}
	return nil
}

func (m *Machine) openSubCollection(statement types.Statement) *subCollection {
	if collection := m.findSubCollection(statement); collection != nil {
		return collection
	}
	collectors := m.view.GetCollectors(statement.Round, m.config.Timing.CollectorCount)
	if statement.Type == types.Confirm {
		collectors = m.view.GetParentConfirmCollectors(m.config.Timing.CollectorCount)
	}
	collection := &subCollection{
		height: statement.Height, key: tallyKey{statement.Type, statement.Round}, collectors: m.getPeersOf(collectors),
		votes: m.newTally(m.view.Validators), awaited: types.NewBitmap(m.view.Validators.GetCount()), flushAt: never,
	}
	for _, member := range m.getSubtreeMembers(m.selfIndex) {
		collection.subtreePower += m.view.Validators.GetValidator(member).Power
		if m.view.IsAvailable(member) && m.isReachable(member) {
			collection.awaited.Add(member)
		}
	}
	m.height.subCollections = append(m.height.subCollections, collection)
	return collection
}

// addSubtreeVote flushes at once if the vote is the last awaited one, or takes the subtree above two thirds of its power.
func (m *Machine) addSubtreeVote(index int, vote types.SignedStatement) {
	collection := m.openSubCollection(vote.Statement)
	if collection.votes.voters.Contains(index) {
		return
	}
	if collection.votes.groups[vote.Statement] == nil {
		collection.statements = append(collection.statements, vote.Statement)
	}
	collection.votes.addVote(index, vote)
	collection.awaited.Remove(index)
	hadQuorum := 3*collection.receivedPower > 2*collection.subtreePower
	collection.receivedPower += m.view.Validators.GetValidator(index).Power
	collection.flushAt = min(collection.flushAt, m.getNow()+partialFlushDelay)
	if collection.awaited.GetCount() == 0 || (!hadQuorum && 3*collection.receivedPower > 2*collection.subtreePower) {
		m.flushPartials(collection)
	}
}

// flushPartials sends the valid votes that arrived since the last flush, as one aggregate for each statement.
func (m *Machine) flushPartials(collection *subCollection) {
	statements, votes := collection.statements, collection.votes
	collection.statements, collection.flushAt = nil, never
	for _, statement := range statements {
		group := votes.groups[statement]
		delete(votes.groups, statement)
		if statement.Type != types.Confirm && m.findCertificate(statement) != nil {
			continue
		}
		partial := votes.aggregateVotes(statement, group.votes)
		if partial == nil {
			partial = votes.aggregateVotes(statement, votes.removeInvalidVotes(statement, group, group.votes))
		}
		if partial == nil {
			continue
		}
		m.sendToPeers(slices.Clone(collection.collectors), &TreeVoteMessage{Vote: *partial, IsPartial: true})
		if slices.Contains(collection.collectors, m.config.Self) {
			m.handlePartial(m.selfIndex, *partial)
		}
	}
}

// handlePartial counts a partial aggregate of the subtree of sender.
func (m *Machine) handlePartial(sender int, partial types.SignedStatement) {
	subtreeCount := m.getSubtreeCount()
	for index := range partial.Signers.GetIndexes() {
		if (index-sender)%subtreeCount != 0 {
			return
		}
	}
	addPartial := func(votes *tally) { votes.addPartial(sender, partial, subtreeCount) }
	if partial.Type == types.Confirm {
		m.countConfirms(m.confirms[partial.Height], addPartial)
	} else {
		m.countVotes(partial.Statement, addPartial)
	}
}

// sendDownTree sends a collector's certificate to the sub-collectors, to the validators that sent it
// votes or partial aggregates, and to those that are about to join.
func (m *Machine) sendDownTree(certificate types.SignedStatement, votes *tally, rank int) {
	targets := slices.Clone(votes.voters)
	for sender := range votes.partialCounts {
		targets.Add(sender)
	}
	for subtree := range m.getSubtreeCount() {
		targets.Add(m.getSubCollector(subtree, certificate.Round))
	}
	peers := m.getPeersOf(slices.Collect(targets.GetIndexes()))
	start := rank * len(peers) / m.config.Timing.CollectorCount
	m.sendToPeers(slices.Concat(peers[start:], peers[:start], m.peersByPower[m.view.Validators.GetCount():]), &CertificateMessage{Certificate: certificate})
}

// relayCertificate sends a new, verified certificate to this node's subtree, if it is the sub-collector.
func (m *Machine) relayCertificate(certificate types.SignedStatement) {
	if m.selfIndex >= 0 && (m.findSubCollection(certificate.Statement) != nil || m.getSubCollector(m.selfIndex, certificate.Round) == m.selfIndex) {
		m.sendToIndexes(m.getSubtreeMembers(m.selfIndex), &CertificateMessage{Certificate: certificate})
	}
}

func (m *Machine) flushDuePartials(now time.Duration) {
	for _, collection := range m.height.subCollections {
		if now >= collection.flushAt {
			m.flushPartials(collection)
		}
	}
}

func (m *Machine) getPartialFlushDeadline() time.Duration {
	deadline := never
	for _, collection := range m.height.subCollections {
		deadline = min(deadline, collection.flushAt)
	}
	return deadline
}
