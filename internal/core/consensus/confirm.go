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
	// groupedRequestCount is the number of requests that a large set tries before it asks everyone.
	groupedRequestCount = 3
	// minConfirmRequestGap coalesces requests for one height.
	minConfirmRequestGap = 100 * time.Millisecond
	// A peer gets confirmAnswerBurst answers at once, and then one for each confirmAnswerCost.
	confirmAnswerBurst = 16
	confirmAnswerCost  = 100 * time.Millisecond
)

// confirmCollector signs, collects and serves the confirms of committed heights. It keeps no certificate: it hands each
// to the caller in a Confirmed effect, and gets it back in a Confirmation.
type confirmCollector struct {
	*environment
	guard       *signingGuard
	timer       *roundTimer
	deferred    *deferredQueue
	presence    *presenceTracker
	aggregator  *voteAggregator
	isProposing func() bool

	collections map[types.Height]*confirmCollection
	budgets     map[transport.PeerID]ratelimit.Bucket
	retries     []confirmRetry
}

// confirmRetry is an own confirm that goes to further collectors at sendAt, unless its certificate has arrived.
type confirmRetry struct {
	vote       types.SignedStatement
	collectors []transport.PeerID
	sendAt     time.Duration
}

// confirmCollection gathers the confirms of one committed height.
type confirmCollection struct {
	statement types.Statement
	votes     *tally
	// publisherRank is this node's index among the first collectors, which send the certificate to everyone, or -1.
	publisherRank int
	requestCount  int
	nextRequestAt time.Duration
	isCertified   bool
	certifiedAt   time.Duration
	// participation is, in a large set, the verified certificate with the most signers.
	participation *types.Aggregate
}

func (c *confirmCollector) openCollection(confirmation *Confirmation) *confirmCollection {
	height := confirmation.Statement.Height
	if c.collections[height] == nil {
		if len(c.collections) >= maxConfirmCollections {
			delete(c.collections, slices.Min(slices.Collect(maps.Keys(c.collections))))
		}
		c.collections[height] = &confirmCollection{
			statement: confirmation.Statement, votes: c.newTally(confirmation.Validators), publisherRank: -1, isCertified: confirmation.Certificate != nil,
		}
	}
	return c.collections[height]
}

// confirmParent implements rule 5. It follows the SaveState that synced the parent and its certificate.
func (c *confirmCollector) confirmParent(parent *Confirmation) {
	height := c.view.GetHeight() - 1
	delete(c.collections, height-recentConfirmHeights)
	if parent == nil {
		return
	}
	collection := c.openCollection(parent)
	collectors := c.view.GetParentConfirmCollectors(c.config.Timing.CollectorCount)
	collection.publisherRank = slices.Index(collectors, c.selfIndex)
	// A proposer turns the confirm into a record of presence, which a fenced validator must not have yet.
	if c.guard.isFenced(Position{Height: c.view.GetHeight()}) {
		collectors = slices.DeleteFunc(collectors, func(index int) bool { return index == c.view.GetProposer(0) || index == c.view.GetProposer(1) })
	}
	count := c.config.Timing.CollectorCount
	peers, retryCollectors := c.addSiteCollectors(collectors, Position{Height: height + 1}), c.view.GetParentConfirmCollectors(retryCollectorFactor*count)
	retryCollectors = retryCollectors[min(count, len(retryCollectors)):]
	if c.isAggregated(collection) && !c.guard.isFenced(Position{Height: height + 1}) {
		peers, retryCollectors, collection.publisherRank = c.getPeersOf(c.getOwnAggregators(aggregatorCount)), c.getOwnAggregators(retryAggregatorCount), -1
	}
	if vote, isSigned := c.guard.signConfirm(parent); isSigned {
		c.sendToPeers(peers, &VoteMessage{Vote: vote})
		c.handleConfirmVote(c.config.Self, &VoteMessage{Vote: vote})
		if !collection.isCertified && len(retryCollectors) > 0 {
			c.retries = append(c.retries, confirmRetry{
				vote: vote, collectors: c.getPeersOf(retryCollectors),
				sendAt: c.getNow() + c.timer.getFirstRetryDelay(),
			})
		}
	}
}

// retryConfirms is the fallback for failed collectors. It happens once; RequestConfirm does the rest.
func (c *confirmCollector) retryConfirms(now time.Duration) {
	for len(c.retries) > 0 && now >= c.retries[0].sendAt {
		c.sendToPeers(c.retries[0].collectors, &VoteMessage{Vote: c.retries[0].vote, IsRetry: true})
		c.retries = c.retries[1:]
	}
}

func (c *confirmCollector) getConfirmRetryDeadline() time.Duration {
	if len(c.retries) == 0 {
		return never
	}
	return c.retries[0].sendAt
}

// hasCurrentGroups reports whether the signers of collection are the current set, and that has groups.
func (c *confirmCollector) hasCurrentGroups(collection *confirmCollection) bool {
	return c.isGrouped() && collection.votes.validators.GetHash() == c.view.Validators.GetHash()
}

// isAggregated reports whether the confirms and the certificate of collection travel through the groups.
func (c *confirmCollector) isAggregated(collection *confirmCollection) bool {
	return c.hasCurrentGroups(collection) && collection.statement.Height+1 == c.view.GetHeight()
}

// findGroupedCollection returns the collection of statement if that is aggregated, or nil.
func (c *confirmCollector) findGroupedCollection(statement types.Statement) *confirmCollection {
	if collection := c.collections[statement.Height]; collection != nil && collection.statement == statement && c.isAggregated(collection) {
		return collection
	}
	return nil
}

// findCollection returns the open collection for a confirm, and defers one that is ahead of this node.
func (c *confirmCollector) findCollection(peer transport.PeerID, statement types.Statement, message Message) *confirmCollection {
	if statement.Height >= c.view.GetHeight() {
		c.deferred.deferMessage(peer, Position{Height: statement.Height + 1}, message)
	}
	return c.collections[statement.Height]
}

func (c *confirmCollector) handleConfirmVote(peer transport.PeerID, message *VoteMessage) {
	collection := c.findCollection(peer, message.Vote.Statement, message)
	if collection == nil || message.Vote.Statement != collection.statement {
		return
	}
	index, isVoter := findVoter(collection.votes.validators, peer, message.Vote)
	if !isVoter {
		return
	}
	// Votes after the quorum are kept, because participation data lists every signer. A validator far
	// behind the quorum stays absent: as a proposer or relay it would delay everyone.
	if collection.isCertified && c.getNow() > collection.certifiedAt+maxParticipationLag {
		return
	}
	collection.votes.addVote(index, message.Vote)
	if c.isAggregated(collection) && (index != c.selfIndex || !c.guard.isFenced(Position{Height: c.view.GetHeight()})) {
		c.aggregator.addVote(index, message)
	}
	if collection.isCertified {
		// With every expected signer in, the participation data is built now instead of when the block is due.
		if c.isProposing() && collection.votes.voters.GetCount() >= collection.votes.validators.GetCount()-c.view.Absent.GetCount() {
			c.getParticipation()
		}
		return
	}
	if certificate := collection.votes.buildCertificate(collection.statement); certificate != nil {
		if message.IsRetry {
			c.sendToAll(&CertificateMessage{Certificate: *certificate})
		} else if collection.requestCount == 0 || collection.publisherRank >= 0 {
			c.publishAsCollector(&CertificateMessage{Certificate: *certificate}, collection.publisherRank, Position{Height: certificate.Height + 1})
		}
		c.observeVerified(c.config.Self, *certificate, collection.votes.validators)
		c.recordConfirm(collection, certificate.Aggregate)
	}
}

func (c *confirmCollector) handleConfirmCertificate(peer transport.PeerID, certificate types.SignedStatement) {
	collection := c.findCollection(peer, certificate.Statement, &CertificateMessage{Certificate: certificate})
	if collection != nil && certificate.Statement == collection.statement && (!collection.isCertified || c.addsParticipation(peer, collection, certificate)) &&
		c.verifyCertificate(peer, certificate, collection.votes.validators) {
		c.acceptCertificate(collection, certificate, false)
	}
}

// addsParticipation reports whether a further certificate is worth its check: this node is a proposer that needs late signers.
func (c *confirmCollector) addsParticipation(peer transport.PeerID, collection *confirmCollection, certificate types.SignedStatement) bool {
	if !c.hasCurrentGroups(collection) || !collection.hasFewerSigners(certificate) {
		return false
	}
	sender, isValidator := c.view.Validators.FindNodeKey(peer)
	return isValidator && (len(c.presence.polls) > 0 || c.selfIndex == c.view.GetProposer(0) || c.selfIndex == c.view.GetProposer(1)) &&
		slices.Contains(c.getCommittee(), sender)
}

func (c *confirmCollection) hasFewerSigners(certificate types.SignedStatement) bool {
	return c.participation == nil || c.participation.Signers.GetCount() < certificate.Signers.GetCount()
}

// acceptCertificate takes a verified certificate of collection, which may be nil.
func (c *confirmCollector) acceptCertificate(collection *confirmCollection, certificate types.SignedStatement, isBuiltHere bool) {
	if collection == nil {
		return
	}
	if c.hasCurrentGroups(collection) && collection.hasFewerSigners(certificate) {
		collection.participation = &certificate.Aggregate
		c.presence.recordConfirmSigners(certificate)
	}
	if collection.isCertified {
		return
	}
	// Otherwise a node without a link to the fastest collector would get the certificate from none.
	if collection.publisherRank >= 0 {
		c.sendAsCollector(&CertificateMessage{Certificate: certificate}, collection.publisherRank)
	} else if c.hasCurrentGroups(collection) && collection.requestCount == 0 {
		c.relayCertificate(certificate, isBuiltHere)
	}
	c.recordConfirm(collection, certificate.Aggregate)
}

func (c *confirmCollector) recordConfirm(collection *confirmCollection, certificate types.Aggregate) {
	collection.isCertified, collection.certifiedAt = true, c.getNow()
	c.retries = slices.DeleteFunc(c.retries, func(retry confirmRetry) bool { return retry.vote.Height == collection.statement.Height })
	c.emitEffect(Confirmed{Height: collection.statement.Height, Certificate: certificate})
}

// GetParticipation returns the participation data for a new block: the parent's confirm certificate
// with every signer heard so far. It returns nil if this node has not collected a quorum itself.
func (m *Machine) GetParticipation() *types.Aggregate { return m.confirms.getParticipation() }

func (c *confirmCollector) getParticipation() *types.Aggregate {
	height := c.view.GetHeight()
	collection := c.collections[height-1]
	if collection == nil || c.view.Parameters.EpochLength.IsFirstHeight(height) {
		return nil
	}
	if certificate := collection.votes.buildCertificate(collection.statement); certificate != nil {
		return &certificate.Aggregate
	}
	return collection.participation
}

// RequestConfirm collects the missing confirm certificate of a committed height. The caller repeats
// it until a Confirmed effect arrives; the first request goes to a few validators, later ones to all.
func (m *Machine) RequestConfirm(height types.Height) {
	if collection := m.confirms.collections[height]; height < m.view.GetHeight() && (collection == nil || m.getNow() >= collection.nextRequestAt) {
		m.emitEffect(LoadConfirmation{Height: height, Requester: m.config.Self})
	}
}

func (c *confirmCollector) handleConfirmRequest(peer transport.PeerID, height types.Height) {
	if height >= c.view.GetHeight() {
		c.deferred.deferMessage(peer, Position{Height: height + 1}, &ConfirmRequest{Height: height})
		return
	}
	// An answer can cost a disk read and a signature, so each peer has a token bucket.
	if budget := c.budgets[peer]; budget.TrySpend(c.getNow(), confirmAnswerCost, (confirmAnswerBurst-1)*confirmAnswerCost) {
		c.budgets[peer] = budget
		c.emitEffect(LoadConfirmation{Height: height, Requester: peer})
	}
}

// HandleConfirmation delivers what a LoadConfirmation effect with requester asked for.
func (m *Machine) HandleConfirmation(requester transport.PeerID, confirmation *Confirmation) {
	if requester == m.config.Self {
		m.confirms.collectConfirms(confirmation)
	} else {
		m.confirms.answerRequest(requester, confirmation)
	}
}

func (c *confirmCollector) collectConfirms(confirmation *Confirmation) {
	height, collection := confirmation.Statement.Height, c.openCollection(confirmation)
	if confirmation.Certificate != nil {
		c.emitEffect(Confirmed{Height: height, Certificate: *confirmation.Certificate})
		return
	}
	peers := getPeers(confirmation.Validators)
	if collection.requestCount == 0 {
		peers = c.getPeersOf(c.view.GetParentConfirmCollectors(c.config.Timing.CollectorCount))
	}
	if c.isGrouped() && collection.requestCount < groupedRequestCount {
		peers = c.getPeersOf(append(c.getOwnAggregators(aggregatorCount), c.getCommitteeCollectors(types.Round(collection.requestCount))...))
	}
	// The caller may have lost a certificate that it was given.
	collection.isCertified = false
	collection.requestCount++
	collection.nextRequestAt = c.getNow() + min(minConfirmRequestGap*time.Duration(collection.requestCount), maxRetryDelay)
	c.sendToPeers(peers, &ConfirmRequest{Height: height})
	if vote, isSigned := c.guard.signConfirm(confirmation); isSigned {
		c.handleConfirmVote(c.config.Self, &VoteMessage{Vote: vote})
	}
}

func (c *confirmCollector) answerRequest(peer transport.PeerID, confirmation *Confirmation) {
	if confirmation.Certificate != nil {
		c.sendToPeer(peer, &CertificateMessage{Certificate: types.SignedStatement{Statement: confirmation.Statement, Aggregate: *confirmation.Certificate}})
	} else if vote, isSigned := c.guard.signConfirm(confirmation); isSigned {
		c.sendToPeer(peer, &VoteMessage{Vote: vote})
	}
}
