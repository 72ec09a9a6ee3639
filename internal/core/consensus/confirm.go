package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// recentConfirmHeights is the number of heights below the current one whose confirms are collected unasked.
	recentConfirmHeights = 4
	// maxConfirmCollections bounds the heights that are collected at once; the lowest is dropped.
	maxConfirmCollections = 64
	// maxParticipationLag is how long after the quorum a confirm still counts as presence.
	maxParticipationLag = 250 * time.Millisecond
	// minConfirmRequestGap coalesces requests for one height.
	minConfirmRequestGap = 100 * time.Millisecond
	// A peer gets confirmAnswerBurst answers at once, and then one for each confirmAnswerCost.
	confirmAnswerBurst = 16
	confirmAnswerCost  = 100 * time.Millisecond
)

// confirmCollection gathers the confirms of one committed height.
type confirmCollection struct {
	Confirmation
	votes *tally
	// publisherRank is this node's index among the first collectors, which send the certificate to everyone, or -1.
	publisherRank int
	requestCount  int
	nextRequestAt time.Duration
	certifiedAt   time.Duration
}

// openCollection returns the collection of a committed height, or nil if this node does not store it.
func (m *Machine) openCollection(height types.Height) *confirmCollection {
	collections := m.confirms
	if collections[height] != nil || height >= m.view.GetHeight() {
		return collections[height]
	}
	confirmation, isFound := m.config.FindConfirmation(height)
	if !isFound {
		return nil
	}
	if len(collections) >= maxConfirmCollections {
		delete(collections, slices.Min(slices.Collect(maps.Keys(collections))))
	}
	collections[height] = &confirmCollection{Confirmation: confirmation, votes: m.newTally(confirmation.Validators), publisherRank: -1}
	return collections[height]
}

// confirmParent implements rule 5. It follows the SaveState that synced the parent and its certificate.
func (m *Machine) confirmParent() {
	height := m.view.GetHeight() - 1
	delete(m.confirms, height-recentConfirmHeights)
	collection := m.openCollection(height)
	if collection == nil {
		return
	}
	collectors := m.view.GetParentConfirmCollectors(m.config.Timing.CollectorCount)
	collection.publisherRank = slices.Index(collectors, m.selfIndex)
	// A proposer turns the confirm into a record of presence, which a fenced validator must not have yet.
	if (Position{Height: m.view.GetHeight()}).IsFencedBy(m.fence.position) {
		collectors = slices.DeleteFunc(collectors, func(index int) bool { return index == m.view.GetProposer(0) || index == m.view.GetProposer(1) })
	}
	if vote, isSigned := m.signConfirm(collection.Confirmation); isSigned {
		m.sendToPeers(m.addSiteCollectors(collectors, Position{Height: height + 1}), &VoteMessage{Vote: vote})
		m.handleConfirmVote(m.config.Self, &VoteMessage{Vote: vote})
	}
}

func (m *Machine) signConfirm(confirmation Confirmation) (types.SignedStatement, bool) {
	index := m.findSelf(confirmation.Validators)
	if index < 0 || m.fence.phase != phaseSigning || !confirmation.IsBlockStored {
		return types.SignedStatement{}, false
	}
	return m.signStatement(confirmation.Statement, confirmation.Validators, index)
}

// findCollection returns the open collection for a confirm, and defers one that is ahead of this node.
func (m *Machine) findCollection(peer transport.PeerID, statement types.Statement, message Message) *confirmCollection {
	if statement.Height >= m.view.GetHeight() {
		m.deferMessage(peer, Position{Height: statement.Height + 1}, message)
	}
	return m.confirms[statement.Height]
}

func (m *Machine) handleConfirmVote(peer transport.PeerID, message *VoteMessage) {
	collection := m.findCollection(peer, message.Vote.Statement, message)
	if collection == nil || message.Vote.Statement != collection.Statement {
		return
	}
	index, isVoter := findVoter(collection.Validators, peer, message.Vote)
	if !isVoter {
		return
	}
	// Votes after the quorum are kept, because participation data lists every signer. A validator far
	// behind the quorum stays absent: as a proposer or relay it would delay everyone.
	if collection.Certificate != nil && m.getNow() > collection.certifiedAt+maxParticipationLag {
		return
	}
	collection.votes.addVote(index, message.Vote)
	if collection.Certificate != nil {
		// With every expected signer in, the participation data is built now instead of when the block is due.
		if m.round.proposing != nil && collection.votes.voters.GetCount() >= collection.Validators.GetCount()-m.view.Absent.GetCount() {
			m.GetParticipation()
		}
		return
	}
	if certificate := collection.votes.buildCertificate(collection.Statement); certificate != nil {
		if collection.requestCount == 0 || collection.publisherRank >= 0 {
			m.publishAsCollector(&CertificateMessage{Certificate: *certificate}, collection.publisherRank, Position{Height: certificate.Height + 1})
		}
		m.observeVerified(m.config.Self, *certificate, collection.Validators)
		m.recordConfirm(collection, certificate.Aggregate)
	}
}

func (m *Machine) handleConfirmCertificate(peer transport.PeerID, certificate types.SignedStatement) {
	collection := m.findCollection(peer, certificate.Statement, &CertificateMessage{Certificate: certificate})
	if collection != nil && collection.Certificate == nil && certificate.Statement == collection.Statement &&
		m.verifyCertificate(peer, certificate, collection.Validators) {
		// Otherwise a node without a link to the fastest collector would get the certificate from none.
		if collection.publisherRank >= 0 {
			m.sendAsCollector(&CertificateMessage{Certificate: certificate}, collection.publisherRank)
		}
		m.recordConfirm(collection, certificate.Aggregate)
	}
}

func (m *Machine) recordConfirm(collection *confirmCollection, certificate types.Aggregate) {
	collection.Certificate, collection.certifiedAt = &certificate, m.getNow()
	m.emitEffect(Confirmed{Height: collection.Statement.Height, Certificate: certificate})
}

// GetParticipation returns the participation data for a new block: the parent's confirm certificate
// with every signer heard so far. It returns nil if this node has not collected a quorum itself.
func (m *Machine) GetParticipation() *types.Aggregate {
	height := m.view.GetHeight()
	collection := m.confirms[height-1]
	if collection == nil || m.view.Parameters.EpochLength.IsFirstHeight(height) {
		return nil
	}
	if certificate := collection.votes.buildCertificate(collection.Statement); certificate != nil {
		return &certificate.Aggregate
	}
	return nil
}

// RequestConfirm collects the missing confirm certificate of a committed height. The caller repeats
// it until a Confirmed effect arrives; the first request goes to a few validators, later ones to all
// of that height, which can sign, and to the current ones, which may hold the certificate.
func (m *Machine) RequestConfirm(height types.Height) {
	collection := m.openCollection(height)
	if collection == nil || m.getNow() < collection.nextRequestAt {
		return
	}
	if collection.Certificate != nil {
		m.emitEffect(Confirmed{Height: height, Certificate: *collection.Certificate})
		return
	}
	peers := m.getPeersOf(m.view.GetParentConfirmCollectors(m.config.Timing.CollectorCount))
	if collection.requestCount > 0 {
		peers = append(getPeers(collection.Validators), slices.DeleteFunc(m.getAllPeers(), func(peer transport.PeerID) bool {
			_, isMember := collection.Validators.FindNodeKey(peer)
			return isMember
		})...)
	}
	if !collection.IsBlockStored {
		// Backfill may have linked the block since the collection was opened.
		confirmation, _ := m.config.FindConfirmation(height)
		collection.IsBlockStored = confirmation.IsBlockStored
	}
	collection.requestCount++
	collection.nextRequestAt = m.getNow() + min(minConfirmRequestGap*time.Duration(collection.requestCount), maxRetryDelay)
	m.sendToPeers(peers, &ConfirmRequest{Height: height})
	if vote, isSigned := m.signConfirm(collection.Confirmation); isSigned {
		m.handleConfirmVote(m.config.Self, &VoteMessage{Vote: vote})
	}
}

func (m *Machine) handleConfirmRequest(peer transport.PeerID, height types.Height) {
	if height >= m.view.GetHeight() {
		m.deferMessage(peer, Position{Height: height + 1}, &ConfirmRequest{Height: height})
		return
	}
	// An answer can cost a disk read and a signature, so each peer has a token bucket.
	budget := m.confirmBudgets[peer]
	if !budget.TrySpend(m.getNow(), confirmAnswerCost, (confirmAnswerBurst-1)*confirmAnswerCost) {
		return
	}
	m.confirmBudgets[peer] = budget
	confirmation, isFound := m.config.FindConfirmation(height)
	if !isFound {
		m.emitEffect(SendArchivedConfirm{Peer: peer, Height: height})
		return
	}
	if confirmation.Certificate != nil {
		m.sendToPeer(peer, &CertificateMessage{Certificate: types.SignedStatement{Statement: confirmation.Statement, Aggregate: *confirmation.Certificate}})
	} else if vote, isSigned := m.signConfirm(confirmation); isSigned {
		m.sendToPeer(peer, &VoteMessage{Vote: vote})
	}
}
