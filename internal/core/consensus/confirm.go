package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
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

// confirmCollector signs, collects and serves the confirms of committed heights (rule 5).
type confirmCollector struct {
	*environment
	filter       *peerFilter
	tallyFactory *tallyFactory
	guard        *signingGuard
	lag          *lagRecovery
	proposer     *proposerRole

	collections map[types.Height]*confirmCollection
	budgets     map[transport.PeerID]ratelimit.Bucket
}

// openCollection returns the collection of confirmation's height.
func (c *confirmCollector) openCollection(confirmation Confirmation) *confirmCollection {
	height := confirmation.Statement.Height
	if collection := c.collections[height]; collection != nil {
		// Backfill may have linked the block since the collection was opened.
		collection.IsBlockStored = confirmation.IsBlockStored
		return collection
	}
	if len(c.collections) >= maxConfirmCollections {
		delete(c.collections, slices.Min(slices.Collect(maps.Keys(c.collections))))
	}
	c.collections[height] = &confirmCollection{Confirmation: confirmation, votes: c.tallyFactory.newTally(confirmation.Validators), publisherRank: -1}
	return c.collections[height]
}

// confirmParent implements rule 5. It follows the SaveState that synced the parent and its certificate.
func (c *confirmCollector) confirmParent(parent *Confirmation) {
	height := c.view.GetHeight() - 1
	maps.DeleteFunc(c.budgets, func(_ transport.PeerID, budget ratelimit.Bucket) bool { return budget.GetRefillTime(c.getNow()) == 0 })
	delete(c.collections, height-recentConfirmHeights)
	if parent == nil {
		return
	}
	collection := c.openCollection(*parent)
	collectors := c.view.GetParentConfirmCollectors(c.config.Timing.CollectorCount)
	collection.publisherRank = slices.Index(collectors, c.selfIndex)
	// A proposer turns the confirm into a record of presence, which a fenced validator must not have yet.
	if (Position{Height: c.view.GetHeight()}).IsFencedBy(c.guard.fence) {
		collectors = slices.DeleteFunc(collectors, func(index int) bool { return index == c.view.GetProposer(0) || index == c.view.GetProposer(1) })
	}
	if vote, isSigned := c.signConfirm(collection.Confirmation); isSigned {
		c.sendToPeers(c.addSiteCollectors(collectors, Position{Height: height + 1}), &VoteMessage{Vote: vote})
		c.handleConfirmVote(c.config.Self, &VoteMessage{Vote: vote})
	}
}

func (c *confirmCollector) signConfirm(confirmation Confirmation) (types.SignedStatement, bool) {
	index := c.findSelf(confirmation.Validators)
	if index < 0 || c.guard.phase != phaseSigning || !confirmation.IsBlockStored {
		return types.SignedStatement{}, false
	}
	return c.guard.signStatement(confirmation.Statement, confirmation.Validators, index)
}

// findCollection returns the open collection for a confirm, and defers one that is ahead of this node.
func (c *confirmCollector) findCollection(peer transport.PeerID, statement types.Statement, message Message) *confirmCollection {
	if statement.Height >= c.view.GetHeight() {
		c.lag.deferMessage(peer, Position{Height: statement.Height + 1}, message)
	}
	return c.collections[statement.Height]
}

func (c *confirmCollector) handleConfirmVote(peer transport.PeerID, message *VoteMessage) {
	collection := c.findCollection(peer, message.Vote.Statement, message)
	if collection == nil || message.Vote.Statement != collection.Statement {
		return
	}
	index, isVoter := findVoter(collection.Validators, peer, message.Vote)
	if !isVoter {
		return
	}
	// Votes after the quorum are kept, because participation data lists every signer. A validator far
	// behind the quorum stays absent: as a proposer or relay it would delay everyone.
	if collection.Certificate != nil && c.getNow() > collection.certifiedAt+maxParticipationLag {
		return
	}
	collection.votes.addVote(index, message.Vote)
	if collection.Certificate != nil {
		// With every expected signer in, the participation data is built now instead of when the block is due.
		if c.proposer.isProposing() && collection.votes.voters.GetCount() >= collection.Validators.GetCount()-c.view.Absent.GetCount() {
			c.getParticipation()
		}
		return
	}
	if certificate := collection.votes.buildCertificate(collection.Statement); certificate != nil {
		if collection.requestCount == 0 || collection.publisherRank >= 0 {
			c.publishAsCollector(&CertificateMessage{Certificate: *certificate}, collection.publisherRank, Position{Height: certificate.Height + 1})
		}
		c.observeVerified(c.config.Self, *certificate, collection.Validators)
		c.recordConfirm(collection, certificate.Aggregate)
	}
}

func (c *confirmCollector) handleConfirmCertificate(peer transport.PeerID, certificate types.SignedStatement) {
	collection := c.findCollection(peer, certificate.Statement, &CertificateMessage{Certificate: certificate})
	if collection != nil && collection.Certificate == nil && certificate.Statement == collection.Statement &&
		c.filter.verifyCertificate(peer, certificate, collection.Validators) {
		// Otherwise a node without a link to the fastest collector would get the certificate from none.
		if collection.publisherRank >= 0 {
			c.sendAsCollector(&CertificateMessage{Certificate: certificate}, collection.publisherRank)
		}
		c.recordConfirm(collection, certificate.Aggregate)
	}
}

func (c *confirmCollector) recordConfirm(collection *confirmCollection, certificate types.Aggregate) {
	collection.Certificate, collection.certifiedAt = &certificate, c.getNow()
	c.emitEffect(Confirmed{Height: collection.Statement.Height, Certificate: certificate})
}

func (c *confirmCollector) getParticipation() *types.Aggregate {
	height := c.view.GetHeight()
	collection := c.collections[height-1]
	if collection == nil || c.view.Parameters.EpochLength.IsFirstHeight(height) {
		return nil
	}
	if certificate := collection.votes.buildCertificate(collection.Statement); certificate != nil {
		return &certificate.Aggregate
	}
	return nil
}

func (c *confirmCollector) requestConfirm(height types.Height) {
	switch collection := c.collections[height]; {
	case height >= c.view.GetHeight() || (collection != nil && c.getNow() < collection.nextRequestAt):
	case collection == nil || (collection.Certificate == nil && !collection.IsBlockStored):
		c.emitEffect(ReadConfirmation{Requester: c.config.Self, Height: height})
	default:
		c.collectAgain(collection)
	}
}

// collectAgain reports the certificate of collection, or else asks for it.
func (c *confirmCollector) collectAgain(collection *confirmCollection) {
	height := collection.Statement.Height
	if collection.Certificate != nil {
		c.emitEffect(Confirmed{Height: height, Certificate: *collection.Certificate})
		return
	}
	peers := c.getPeersOf(c.view.GetParentConfirmCollectors(c.config.Timing.CollectorCount))
	if collection.requestCount > 0 {
		peers = append(getPeers(collection.Validators), slices.DeleteFunc(c.getAllPeers(), func(peer transport.PeerID) bool {
			_, isMember := collection.Validators.FindNodeKey(peer)
			return isMember
		})...)
	}
	collection.requestCount++
	collection.nextRequestAt = c.getNow() + min(minConfirmRequestGap*time.Duration(collection.requestCount), maxRetryDelay)
	c.sendToPeers(peers, &ConfirmRequest{Height: height})
	if vote, isSigned := c.signConfirm(collection.Confirmation); isSigned {
		c.handleConfirmVote(c.config.Self, &VoteMessage{Vote: vote})
	}
}

func (c *confirmCollector) handleConfirmRequest(peer transport.PeerID, height types.Height) {
	if height >= c.view.GetHeight() {
		c.lag.deferMessage(peer, Position{Height: height + 1}, &ConfirmRequest{Height: height})
		return
	}
	// An answer can cost a disk read and a signature, so each peer has a token bucket.
	budget := c.budgets[peer]
	if !budget.TrySpend(c.getNow(), confirmAnswerCost, (confirmAnswerBurst-1)*confirmAnswerCost) {
		return
	}
	c.budgets[peer] = budget
	c.emitEffect(ReadConfirmation{Requester: peer, Height: height})
}

// answerRequest sends peer the certificate of confirmation, or else this node's confirm.
func (c *confirmCollector) answerRequest(peer transport.PeerID, confirmation Confirmation) {
	if confirmation.Certificate != nil {
		c.sendToPeer(peer, &CertificateMessage{Certificate: types.SignedStatement{Statement: confirmation.Statement, Aggregate: *confirmation.Certificate}})
	} else if vote, isSigned := c.signConfirm(confirmation); isSigned {
		c.sendToPeer(peer, &VoteMessage{Vote: vote})
	}
}
