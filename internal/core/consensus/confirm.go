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
	// participationDelay is how long after the quorum a large set's collector passes on the confirms with the late ones.
	participationDelay = 150 * time.Millisecond
	// maxParticipationCount certificates of one height come from a collector: the first, and the one with the late confirms.
	maxParticipationCount = 2
	// groupedRequestCount is the number of requests that a large set sends to its aggregators and collectors.
	groupedRequestCount = 2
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
	// In a large set, participation is the verified certificate with the most signers. participationCounts counts the further ones of each peer.
	participation       *types.Aggregate
	participationCounts map[transport.PeerID]int
}

// confirmTask is work on a collection that is due at a later time.
type confirmTask struct {
	dueAt time.Duration
	run   func()
}

// confirmCollector signs, collects and serves the confirms of committed heights (rule 5).
type confirmCollector struct {
	*environment
	filter       *peerFilter
	tallyFactory *tallyFactory
	guard        *signingGuard
	timer        *roundTimer
	lag          *lagRecovery
	presence     *presenceTracker
	aggregator   *voteAggregator
	proposer     *proposerRole

	collections map[types.Height]*confirmCollection
	budgets     map[transport.PeerID]ratelimit.Bucket
	tasks       []confirmTask
}

func (c *confirmCollector) runDueTasks(now time.Duration) {
	tasks := c.tasks
	c.tasks = nil
	for _, task := range tasks {
		if now >= task.dueAt {
			task.run()
		} else {
			c.tasks = append(c.tasks, task)
		}
	}
}

func (c *confirmCollector) getConfirmDeadline() time.Duration {
	deadline := never
	for _, task := range c.tasks {
		deadline = min(deadline, task.dueAt)
	}
	return deadline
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
	c.collections[height] = &confirmCollection{Confirmation: confirmation, votes: c.tallyFactory.newTally(confirmation.Validators), publisherRank: -1, participationCounts: map[transport.PeerID]int{}}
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
	collection, count := c.openCollection(*parent), c.config.Timing.CollectorCount
	collectors := c.view.GetParentConfirmCollectors(retryCollectorFactor * count)
	collectors, retryCollectors := collectors[:min(count, len(collectors))], collectors[min(count, len(collectors)):]
	// A proposer turns the confirm into a record of presence, which a fenced validator must not have yet, unless it could vote for the parent.
	isFenced := (Position{Height: height + 1}).IsFencedBy(c.guard.fence) && c.parentCommit != nil && (Position{height, c.parentCommit.Round}).IsFencedBy(c.guard.fence)
	isGrouped := c.isGroupedSet(parent.Validators)
	if isGrouped {
		collectors, retryCollectors = c.getOwnAggregators(aggregatorCount), c.getOwnAggregators(retryAggregatorCount)
	} else if collection.publisherRank = slices.Index(collectors, c.selfIndex); isFenced {
		collectors = slices.DeleteFunc(collectors, func(index int) bool { return index == c.view.GetProposer(0) || index == c.view.GetProposer(1) })
	}
	vote, isSigned := c.signConfirm(collection.Confirmation)
	if !isSigned {
		return
	}
	// The sum of a group reaches the proposers, so it gets a fenced confirm only if the certificate needs that.
	if !isGrouped || !isFenced {
		c.sendConfirm(c.addSiteCollectors(collectors, Position{Height: height + 1}), &VoteMessage{Vote: vote})
	}
	// The retry happens once. RequestConfirm does the rest.
	retryPeers := c.getPeersOf(retryCollectors)
	c.tasks = append(c.tasks, confirmTask{c.getNow() + c.timer.getFirstRetryDelay(), func() {
		if collection.Certificate == nil {
			c.sendConfirm(retryPeers, &VoteMessage{Vote: vote, IsRetry: true})
		}
	}})
}

func (c *confirmCollector) sendConfirm(peers []transport.PeerID, message *VoteMessage) {
	c.sendToPeers(peers, message)
	c.handleConfirmVote(c.config.Self, message)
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
	index, isSender := c.findSender(collection.Validators, peer, message.Vote, message.IsSum)
	if !isSender {
		return
	}
	if collection.Certificate != nil && message.IsRetry {
		c.answerRequest(peer, collection.Confirmation)
	}
	// Votes after the quorum are kept, because participation data lists every signer. A validator far
	// behind the quorum stays absent: as a proposer or relay it would delay everyone.
	if collection.Certificate != nil && c.getNow() > collection.certifiedAt+maxParticipationLag {
		return
	}
	c.aggregator.countVote(collection.votes, index, message)
	if collection.Certificate != nil {
		// With every expected signer in, the participation data is built now instead of when the block is due.
		if c.proposer.isProposing() && collection.votes.getSignerCount(collection.Statement) >= collection.Validators.GetCount()-c.view.Absent.GetCount() {
			c.getParticipation()
		}
		return
	}
	if certificate := collection.votes.buildCertificate(collection.Statement); certificate != nil {
		published := &CertificateMessage{Certificate: *certificate}
		switch {
		case c.isGroupedSet(collection.Validators):
		case collection.requestCount > 0 && collection.publisherRank < 0:
		case !c.publishAsCollector(published, collection.publisherRank, Position{Height: certificate.Height + 1}) && message.IsRetry:
			c.sendToAll(published)
		}
		c.observeVerified(c.config.Self, *certificate, collection.Validators)
		c.recordConfirm(collection, *certificate, true)
	}
}

func (c *confirmCollector) handleConfirmCertificate(peer transport.PeerID, certificate types.SignedStatement) {
	collection := c.findCollection(peer, certificate.Statement, &CertificateMessage{Certificate: certificate})
	if collection == nil || certificate.Statement != collection.Statement || (collection.Certificate != nil && !c.admitParticipation(peer, collection, certificate)) ||
		!c.filter.verifyCertificate(peer, certificate, collection.Validators) {
		return
	}
	if collection.Certificate != nil {
		c.recordParticipation(collection, certificate)
		return
	}
	// Otherwise a node without a link to the fastest collector would get the certificate from none.
	if collection.publisherRank >= 0 {
		c.sendAsCollector(&CertificateMessage{Certificate: certificate}, collection.publisherRank)
	}
	c.recordConfirm(collection, certificate, false)
}

func (c *confirmCollector) recordConfirm(collection *confirmCollection, certificate types.SignedStatement, isOrigin bool) {
	collection.Certificate, collection.certifiedAt = &certificate.Aggregate, c.getNow()
	// An older certificate has been collected on request, and the others do not wait for it.
	if c.isGroupedSet(collection.Validators) && certificate.Height+recentConfirmHeights >= c.view.GetHeight() {
		c.relayToGroups(&CertificateMessage{Certificate: certificate}, isOrigin && c.isCommitteeMember(c.selfIndex))
		c.recordParticipation(collection, certificate)
		c.scheduleParticipation(collection)
	}
	c.emitEffect(Confirmed{Height: certificate.Height, Certificate: certificate.Aggregate})
}

// scheduleParticipation makes a collector of a large set give the coming proposers the certificate with its late signers,
// which they would otherwise collect from every validator.
func (c *confirmCollector) scheduleParticipation(collection *confirmCollection) {
	if collection.Statement.Height+1 != c.view.GetHeight() || !c.isCommitteeMember(c.selfIndex) {
		return
	}
	proposers := c.getPeersOf(appendMissing(nil, c.view.GetProposer(0), c.view.GetProposer(1), c.presence.predictReporter()))
	c.tasks = append(c.tasks, confirmTask{c.getNow() + participationDelay, func() {
		if certificate := collection.votes.buildCertificate(collection.Statement); certificate != nil && c.isGroupedSet(collection.Validators) {
			c.recordParticipation(collection, *certificate)
			c.sendToPeers(proposers, &CertificateMessage{Certificate: *certificate})
		}
	}})
}

// admitParticipation reports whether a further certificate is worth its check: this node is a coming proposer that needs the
// late signers, and peer is a member of the committee.
func (c *confirmCollector) admitParticipation(peer transport.PeerID, collection *confirmCollection, certificate types.SignedStatement) bool {
	sender, isValidator := c.view.Validators.FindNodeKey(peer)
	isAdmitted := isValidator && c.isGroupedSet(collection.Validators) && collection.hasFewerSigners(certificate) && c.isCommitteeMember(sender) &&
		(len(c.presence.polls) > 0 || c.selfIndex == c.view.GetProposer(0) || c.selfIndex == c.view.GetProposer(1)) &&
		collection.participationCounts[peer] < maxParticipationCount
	if isAdmitted {
		collection.participationCounts[peer]++
	}
	return isAdmitted
}

func (c *confirmCollection) hasFewerSigners(certificate types.SignedStatement) bool {
	return c.participation == nil || c.participation.Signers.GetCount() < certificate.Signers.GetCount()
}

func (c *confirmCollector) recordParticipation(collection *confirmCollection, certificate types.SignedStatement) {
	if c.presence.recordConfirmSigners(certificate); collection.hasFewerSigners(certificate) {
		collection.participation = &certificate.Aggregate
	}
}

func (c *confirmCollector) getParticipation() *types.Aggregate {
	height := c.view.GetHeight()
	collection := c.collections[height-1]
	if collection == nil || c.view.Parameters.EpochLength.IsFirstHeight(height) {
		return nil
	}
	if certificate := collection.votes.buildCertificate(collection.Statement); certificate != nil && collection.hasFewerSigners(*certificate) {
		return &certificate.Aggregate
	}
	return collection.participation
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
	if peers = c.selectPeerWindow(peers, collection.requestCount); c.isGrouped() && collection.requestCount < groupedRequestCount {
		collectors := c.getCommitteeCollectors(Position{Height: height + 1, Round: types.Round(collection.requestCount)})
		peers = c.getPeersOf(appendMissing(c.getOwnAggregators(aggregatorCount), collectors...))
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
