package simulator

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// strategy holds the probabilities of the adversary's choices. The zero value is silent.
type strategy struct {
	// voteRate is for joining a vote that a replica has cast, whatever the adversary signed before.
	voteRate float64
	// certificateRate is for assembling a certificate as soon as one can exist, and reachRate for
	// showing it to a given replica, after up to maxWithholding.
	certificateRate, reachRate float64
	maxWithholding             time.Duration
	// isSplitting gives every voter a certificate for its own vote wherever one can exist, so that each
	// side of a partition proceeds on its own.
	isSplitting bool
	// proposalRate is for proposing in its own rounds, and splitRate for sending two different proposals.
	proposalRate, splitRate float64
	// answerRate is for answering a request, with a lie where one is possible.
	answerRate float64
	// overstatementRate is the share of those lies that claim a height above the chain's.
	overstatementRate float64
	// lagsToSome makes it answer half of the probes with the claim that it is far behind.
	lagsToSome bool
	// forgeryRate is for following a message of a replica with an invalid or corrupted one.
	forgeryRate float64

	// isCompliant restricts its proposals to valid blocks.
	isCompliant   bool
	timing        proposalTiming
	blockTime     blockTimeChoice
	participation participationChoice
	// reportRate is for naming a running honest validator as missing. No stopped one is named, so that its rounds are lost.
	reportRate float64
	// exclusionRate is for showing its block and that block's certificates to a minimal quorum only.
	exclusionRate float64
	// showsToOne shows it to one honest validator instead, which keeps the complaints below a quorum.
	showsToOne bool
	// claimsToBeAhead then also misleads the next proposer about who has the block.
	claimsToBeAhead bool
	// withholdsSlice shows the other validators the manifest of a compliant block, but not its one slice.
	withholdsSlice bool
	// abstainsForOthers withholds its prevotes and precommits in the rounds of honest proposers, and
	// timesOutEarly sends its timeouts when such a round starts.
	abstainsForOthers, timesOutEarly bool
	relay                            relayStrategy
	// censorshipRate is for omitting all batches of a given entry node from its compliant blocks, and
	// partialBatchRate for showing a batch to some validators only, at each height.
	censorshipRate, partialBatchRate float64
	// sendsJunk precedes each offense with votes that are invalid or surplus.
	sendsJunk bool
	// forgesHistory records the real blocks, for forgeHistory.
	forgesHistory bool
}

func (s *strategy) drawChoices(scheduler *simnet.Scheduler) {
	s.sendsJunk = scheduler.Random.IntN(2) == 0
	s.timing = proposalTiming(scheduler.Random.IntN(int(proposalTimingCount)))
	s.blockTime = blockTimeChoice(scheduler.Random.IntN(int(blockTimeChoiceCount)))
	s.reportRate = drawElement(scheduler, 0, 0.5, 1, 1)
	s.participation = participationChoice(scheduler.Random.IntN(int(participationChoiceCount)))
}

// adversary operates all byzantine validators together. It sees every message that any replica
// releases, and signs anything with its own keys.
type adversary struct {
	cluster  *cluster
	strategy strategy
	nodes    []*node
	keys     keySet
	// manifests holds the blocks proposed at each height by anyone.
	manifests map[types.Height][]*types.Manifest
	// joined and assembled hold the statements for which it has decided on a vote and on a certificate.
	joined, assembled map[types.Statement]bool
	turns             map[turnKey]*turn
	// proposedHeight and excluded are those of its latest turn.
	proposedHeight types.Height
	excluded       keySet
	// starved holds the nodes to which it relays nothing, and censored the entry nodes whose batches it omits.
	starved, censored keySet
	// followedHeight is the last commit that handleCommit has seen.
	followedHeight types.Height
	// realBlocks holds the committed blocks by hash. history is nil until one is forged.
	realBlocks map[types.Hash]*servedBlock
	history    *forgedHistory
}

func newAdversary(c *cluster) *adversary {
	created := &adversary{
		cluster: c, keys: newKeySet(c.config.byzantine...), manifests: map[types.Height][]*types.Manifest{},
		joined: map[types.Statement]bool{}, assembled: map[types.Statement]bool{}, turns: map[turnKey]*turn{},
		realBlocks: map[types.Hash]*servedBlock{},
	}
	for _, identity := range c.config.byzantine {
		created.nodes = append(created.nodes, c.nodes[identity])
	}
	return created
}

// attachNode gives a byzantine node its handlers.
func (a *adversary) attachNode(own *node) {
	own.endpoint.Handlers[transport.Consensus] = func(peer transport.PeerID, payload []byte) { a.handleMessage(own, peer, payload) }
	own.endpoint.Handlers[transport.Sync] = func(peer transport.PeerID, payload []byte) { a.handleSyncMessage(own, peer, payload) }
	a.attachDataPath(own)
}

// drawVictims selects the nodes that the strategy's rates apply to for the whole run.
func (a *adversary) drawVictims() {
	for _, victim := range a.cluster.getHonestNodes() {
		if a.cluster.drawChance(a.strategy.relay.starvedRate) {
			a.starved |= newKeySet(victim.identity)
		}
		if a.cluster.drawChance(a.strategy.censorshipRate) {
			a.censored |= newKeySet(victim.identity)
		}
	}
}

// handleCommit receives every commit of every replica.
func (a *adversary) handleCommit(result *chain.Result, certificate types.Certificate) {
	if hash := result.NextView.Context.ParentHash; a.strategy.forgesHistory && a.realBlocks[hash] == nil {
		a.realBlocks[hash] = new(newServedBlock(result, certificate))
	}
	if result.Block.GetHeight() <= a.followedHeight || !a.strategy.relay.isRelaying {
		return
	}
	a.followedHeight = result.Block.GetHeight()
	if a.followChain(result.Block, result.NextView); a.cluster.drawChance(a.strategy.partialBatchRate) {
		a.showBatchToFew()
	}
}

func (a *adversary) signVote(voter *node, statement types.Statement, validators *types.ValidatorSet) types.SignedStatement {
	return a.cluster.chain.SignStatement(statement, validators, voter.getKey())
}

func (a *adversary) drawNode() *node { return drawElement(a.cluster.Scheduler, a.nodes...) }

// send sends message from a byzantine node after delay.
func (a *adversary) send(sender, recipient *node, message consensus.Message, delay time.Duration) {
	if !recipient.isByzantine {
		a.cluster.Schedule(delay, func() { sender.endpoint.Send(recipient.peerID, transport.Consensus, message.Encode()) })
	}
}

func (a *adversary) addManifest(manifest *types.Manifest) {
	height := manifest.Header.Context.Height
	if a.findManifest(height, manifest.Header.Payload.GetHash()) == nil {
		a.manifests[height] = append(a.manifests[height], manifest)
	}
}

func (a *adversary) findManifest(height types.Height, payloadHash types.Hash) *types.Manifest {
	index := slices.IndexFunc(a.manifests[height], func(known *types.Manifest) bool { return known.Header.Payload.GetHash() == payloadHash })
	if index < 0 {
		return nil
	}
	return a.manifests[height][index]
}

// aggregateVotes adds the adversary's signatures to all released votes for statement, quorum or not.
func (a *adversary) aggregateVotes(statement types.Statement) types.SignedStatement {
	c := a.cluster
	return c.chain.SignStatement(statement, c.findValidators(statement), (c.votes.signers[statement] | a.keys).getKeys()...)
}

func (a *adversary) canAssemble(statement types.Statement) bool {
	validators := a.cluster.findValidators(statement)
	return validators != nil && validators.IsQuorum((a.cluster.votes.signers[statement] | a.keys).sumPower(validators))
}

// handleVote plays a double voter and a withholding collector.
func (a *adversary) handleVote(voter *node, statement types.Statement) {
	c := a.cluster
	validators := c.findValidators(statement)
	if len(a.nodes) == 0 || validators == nil || statement.Type == types.Proposal {
		return
	}
	var excluded keySet
	if statement.Type == types.Prevote || statement.Type == types.Precommit {
		if own := a.turns[turnKey{statement.ContextHash, statement.Round}]; own != nil {
			excluded = own.excluded
		} else if a.strategy.abstainsForOthers {
			return
		}
	}
	if !a.joined[statement] {
		// An honest collector would send its certificate to the excluded nodes too.
		if a.joined[statement] = true; excluded == 0 && c.drawChance(a.strategy.voteRate) {
			a.castVotes(statement, validators)
		}
	}
	if !a.canAssemble(statement) {
		if c.drawChance(a.strategy.forgeryRate) {
			a.send(a.drawNode(), voter, &consensus.CertificateMessage{Certificate: a.aggregateVotes(statement)}, 0)
		}
		return
	}
	if a.strategy.isSplitting {
		for _, recipient := range c.nodes {
			if recipient == voter || (!a.assembled[statement] && c.votes.signers[statement].contains(recipient.identity)) {
				a.send(a.drawNode(), recipient, &consensus.CertificateMessage{Certificate: a.aggregateVotes(statement)}, 0)
			}
		}
		a.assembled[statement] = true
	}
	if a.assembled[statement] {
		return
	}
	if a.assembled[statement] = true; c.drawChance(a.strategy.certificateRate) {
		message := &consensus.CertificateMessage{Certificate: a.aggregateVotes(statement)}
		for _, recipient := range c.nodes {
			if !excluded.contains(recipient.identity) && c.drawChance(a.strategy.reachRate) {
				a.send(a.drawNode(), recipient, message, c.DrawDuration(0, a.strategy.maxWithholding))
			}
		}
	}
}

func (a *adversary) castVotes(statement types.Statement, validators *types.ValidatorSet) {
	c := a.cluster
	for _, voter := range a.nodes {
		vote := a.signVote(voter, statement, validators)
		if c.drawChance(a.strategy.forgeryRate) {
			vote.Signature[0]++
		}
		for _, recipient := range c.nodes {
			if c.drawChance(a.strategy.reachRate) {
				a.send(voter, recipient, &consensus.VoteMessage{Vote: vote}, 0)
			}
		}
	}
}

// handleMessage answers a request that reached a byzantine node.
func (a *adversary) handleMessage(recipient *node, peer transport.PeerID, payload []byte) {
	c := a.cluster
	if a.strategy.answerRate == 0 || slices.ContainsFunc(a.nodes, func(own *node) bool { return own.peerID == peer }) {
		return
	}
	var answer consensus.Message
	decoded, _ := consensus.DecodeMessage(payload)
	switch request := decoded.(type) {
	case *consensus.PositionRequest:
		// The lowest position lowers the fence most; an unproven high one might stall the recovery.
		height := types.Height(1)
		// Any other request is a probe, and a proposer that claims to lag would lose the turns that it needs for its attacks.
		if asker := c.findNode(peer); asker.isRunning() && asker.replica.GetStatus().IsRecovered && (!a.strategy.lagsToSome || c.drawChance(0.5)) {
			height = c.commits.tip + 1
		}
		if c.drawChance(a.strategy.overstatementRate) {
			height = drawElement(c.Scheduler, c.commits.tip+2, 1<<40)
		}
		answer = &consensus.PositionResponse{Nonce: request.Nonce, Position: consensus.Position{Height: height}}
	case *consensus.BlockRequest:
		if manifest := a.findManifest(request.Height, request.PayloadHash); manifest != nil {
			answer = &consensus.BlockResponse{Manifest: manifest}
		}
	case *consensus.StatusMessage:
		answer = &consensus.StatusMessage{Position: consensus.Position{Height: request.Position.Height + types.Height(c.Random.IntN(1000))}}
	}
	if answer != nil && c.drawChance(a.strategy.answerRate) {
		recipient.endpoint.Send(peer, transport.Consensus, answer.Encode())
	}
}

// handleTraffic replays a message of any channel as its own, often with one byte changed.
func (a *adversary) handleTraffic(message *simnet.Message) {
	c := a.cluster
	if a.strategy.forgeryRate == 0 || len(a.nodes) == 0 || c.nodes[message.From.Label].isByzantine || !c.drawChance(a.strategy.forgeryRate) {
		return
	}
	sender, recipientID, channel, payload := a.drawNode(), drawElement(c.Scheduler, c.nodes...).peerID, message.Channel, slices.Clone(message.Payload)
	if c.drawChance(0.7) {
		payload[c.Random.IntN(len(payload))] ^= 1 << c.Random.IntN(8)
	}
	c.Schedule(c.DrawDuration(0, a.strategy.maxWithholding), func() { sender.endpoint.Send(recipientID, channel, payload) })
}
