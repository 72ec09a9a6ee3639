package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// BlockCheck is the result of validating a block.
type BlockCheck struct {
	// Err is nil for a valid block.
	Err error
	// OmitsEvidence says that the block, though valid, breaks this node's inclusion rule.
	OmitsEvidence bool
	// OmitsTransfers says the same of the rule for transfers.
	OmitsTransfers bool
	// OpenDeadline is the earliest deadline of the block's actions that execution finds not yet reached, or 0.
	OpenDeadline types.Time
}

// candidate is a block that a proposal or a certificate of this height names.
type candidate struct {
	payloadHash types.Hash
	// round is the latest in which this node had a use for the block.
	round types.Round
	// manifest is nil until it arrives, and check until the block is in hand.
	manifest *types.Manifest
	check    *BlockCheck
	// certificate is the latest one that names the block. Its signers are asked for the block in turn.
	certificate  *types.SignedStatement
	requestAt    time.Duration
	requestCount int
}

// blockRequestFanout is the number of signers that each retry asks.
const blockRequestFanout = 3

func (c *candidate) isValid() bool { return c != nil && c.check != nil && c.check.Err == nil }

// candidateSet obtains and serves the candidates of the current height.
type candidateSet struct {
	*environment
	blocks []*candidate
	// parentManifest, which may be nil, serves a proposer that lacks the parent.
	parentManifest *types.Manifest
}

func (c *candidateSet) startHeight() {
	c.parentManifest, c.blocks = c.findCommittedManifest(c.parentCommit), nil
}

func (c *candidateSet) findCandidate(payloadHash types.Hash) *candidate {
	index := slices.IndexFunc(c.blocks, func(block *candidate) bool { return block.payloadHash == payloadHash })
	if index < 0 {
		return nil
	}
	return c.blocks[index]
}

func (c *candidateSet) addCandidate(payloadHash types.Hash) *candidate {
	block := c.findCandidate(payloadHash)
	if block == nil {
		block = &candidate{payloadHash: payloadHash, requestAt: never}
		c.blocks = append(c.blocks, block)
	}
	block.round = c.round.number
	return block
}

// dropOldCandidates forgets the uncertified blocks of rounds before the previous one, and returns their payload hashes.
func (c *candidateSet) dropOldCandidates() (dropped []types.Hash) {
	c.blocks = slices.DeleteFunc(c.blocks, func(block *candidate) bool {
		isOld := block.certificate == nil && block.round+1 < c.round.number
		if isOld {
			dropped = append(dropped, block.payloadHash)
		}
		return isOld
	})
	return dropped
}

func (c *candidateSet) loadBlock(source transport.PeerID, manifest *types.Manifest, isStreamed bool) {
	if block := c.addCandidate(manifest.Header.Payload.GetHash()); block.check == nil {
		block.manifest = manifest
		c.emitEffect(LoadBlock{Manifest: manifest, Sources: []transport.PeerID{source}, IsStreamed: isStreamed})
	}
}

// HandleStoredBlock offers the manifest of the locked block that was read from disk at start-up.
func (m *Machine) HandleStoredBlock(manifest *types.Manifest) {
	m.candidates.handleBlockResponse(m.config.Self, manifest)
}

// HandleCheckedBlock reports that the block of a LoadBlock effect of this height is in hand.
func (m *Machine) HandleCheckedBlock(payloadHash types.Hash, check BlockCheck) {
	if block := m.candidates.findCandidate(payloadHash); block != nil && block.manifest != nil {
		block.check, block.requestAt = &check, never
		m.applyRules()
	}
}

// requestBlock starts to obtain the block of a certificate that came from peer.
func (c *candidateSet) requestBlock(peer transport.PeerID, certificate types.SignedStatement) {
	block := c.addCandidate(certificate.ValueHash)
	if block.certificate = &certificate; block.check != nil {
		return
	}
	block.requestAt = min(block.requestAt, c.getNow()+lagDelay)
	if block.manifest == nil {
		c.sendToPeer(peer, &BlockRequest{Height: certificate.Height, PayloadHash: block.payloadHash})
	}
}

// requestLockedBlock asks a peer that is locked on a block which the polka's signers have not supplied.
// They do not store a block that they only prevoted, and the locked peer need not be one of them.
func (c *candidateSet) requestLockedBlock(peer transport.PeerID, payloadHash types.Hash) {
	if block := c.findCandidate(payloadHash); block != nil && block.check == nil && block.requestCount > 0 {
		c.sendToPeer(peer, &BlockRequest{Height: c.view.GetHeight(), PayloadHash: payloadHash})
	}
}

func (c *candidateSet) retryBlockRequests(now time.Duration) {
	for _, block := range c.blocks {
		if now < block.requestAt {
			continue
		}
		signers := slices.Collect(block.certificate.Signers.GetIndexes())
		targets := make([]int, min(blockRequestFanout, len(signers)))
		for offset := range targets {
			targets[offset] = signers[(max(c.selfIndex, 0)+block.requestCount*blockRequestFanout+offset)%len(signers)]
		}
		// The certificate goes along, because this node may be the only honest one that holds it.
		c.sendToIndexes(targets, &CertificateMessage{Certificate: *block.certificate})
		c.sendToIndexes(targets, &BlockRequest{Height: c.view.GetHeight(), PayloadHash: block.payloadHash})
		block.requestCount++
		block.requestAt = now + min(lagDelay*time.Duration(block.requestCount), maxRetryDelay)
	}
}

func (c *candidateSet) getBlockRequestDeadline() time.Duration {
	deadline := never
	for _, block := range c.blocks {
		deadline = min(deadline, block.requestAt)
	}
	return deadline
}

func (c *candidateSet) handleBlockRequest(peer transport.PeerID, request *BlockRequest) {
	if parent := c.parentManifest; parent != nil && parent.Header.Payload.GetHash() == request.PayloadHash {
		c.sendToPeer(peer, &BlockResponse{Manifest: parent})
	}
	if request.Height < c.view.GetHeight() {
		c.sendToPeer(peer, &StatusMessage{Position: c.GetPosition()})
	} else if block := c.findCandidate(request.PayloadHash); block != nil && block.check != nil {
		c.sendToPeer(peer, &BlockResponse{Manifest: block.manifest})
	}
}

func (c *candidateSet) handleBlockResponse(peer transport.PeerID, manifest *types.Manifest) {
	if manifest.Header.Context == c.view.Context && c.findCandidate(manifest.Header.Payload.GetHash()) != nil {
		c.loadBlock(peer, manifest, false)
	}
}

// hasProposedBlock reports whether this node has the round's proposal, and its parts or a certificate that others have them.
func (c *candidateSet) hasProposedBlock() bool {
	proposal := c.round.proposal
	if proposal == nil {
		return false
	}
	block := c.findCandidate(c.round.payloadHash)
	return proposal.Polka != nil || (block != nil && (block.check != nil || block.certificate != nil || c.config.IsBlockReceived(block.payloadHash)))
}
