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
	// OpenDeadline is the earliest deadline of the block's actions that execution finds not yet reached, or 0.
	OpenDeadline types.Time
}

// candidate is a block that a proposal or a certificate of this height names.
type candidate struct {
	payloadHash types.Hash
	// announcedAt is when the first proposal or certificate of the block arrived.
	announcedAt time.Duration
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

// candidateSet obtains and holds the blocks that the proposals and certificates of the height name.
type candidateSet struct {
	*environment
	clocks   *clockPoll
	releases *releasePoll

	blocks []*candidate
	// lastDeferredDeadline is BuildBlock.LastDeferredDeadline.
	lastDeferredDeadline types.Time
}

func (s *candidateSet) clearCandidates() { s.blocks, s.lastDeferredDeadline = nil, 0 }

func (s *candidateSet) findCandidate(payloadHash types.Hash) *candidate {
	index := slices.IndexFunc(s.blocks, func(block *candidate) bool { return block.payloadHash == payloadHash })
	if index < 0 {
		return nil
	}
	return s.blocks[index]
}

func (s *candidateSet) addCandidate(payloadHash types.Hash) *candidate {
	block := s.findCandidate(payloadHash)
	if block == nil {
		block = &candidate{payloadHash: payloadHash, announcedAt: s.getNow() - s.messageAge, requestAt: never}
		s.blocks = append(s.blocks, block)
	}
	block.round = s.round.number
	return block
}

// dropOldCandidates forgets the uncertified blocks of rounds before the previous one, and returns their payload hashes.
func (s *candidateSet) dropOldCandidates() (dropped []types.Hash) {
	s.blocks = slices.DeleteFunc(s.blocks, func(block *candidate) bool {
		isOld := block.certificate == nil && block.round+1 < s.round.number
		if isOld {
			dropped = append(dropped, block.payloadHash)
		}
		return isOld
	})
	return dropped
}

func (s *candidateSet) loadBlock(source transport.PeerID, manifest *types.Manifest, isStreamed bool) {
	if block := s.addCandidate(manifest.Header.Payload.GetHash()); block.check == nil {
		block.manifest = manifest
		s.emitEffect(LoadBlock{Manifest: manifest, Sources: []transport.PeerID{source}, IsStreamed: isStreamed, AnnouncedAt: block.announcedAt})
	}
}

// recordCheck reports whether the block of payloadHash is still a candidate.
func (s *candidateSet) recordCheck(payloadHash types.Hash, check BlockCheck) bool {
	block := s.findCandidate(payloadHash)
	if block == nil || block.manifest == nil {
		return false
	}
	if block.check == nil {
		s.recordOpenDeadline(check.OpenDeadline)
	}
	block.check, block.requestAt = &check, never
	return true
}

// requestBlock starts to obtain the block of a certificate that came from peer.
func (s *candidateSet) requestBlock(peer transport.PeerID, certificate types.SignedStatement) {
	block := s.addCandidate(certificate.ValueHash)
	if block.certificate = &certificate; block.check != nil {
		return
	}
	block.requestAt = min(block.requestAt, s.getNow()+lagDelay)
	if block.manifest == nil {
		s.sendToPeer(peer, &BlockRequest{Height: certificate.Height, PayloadHash: block.payloadHash})
	}
}

// requestLockedBlock asks a peer that is locked on a block which the polka's signers have not supplied.
// They do not store a block that they only prevoted, and the locked peer need not be one of them.
func (s *candidateSet) requestLockedBlock(peer transport.PeerID, payloadHash types.Hash) {
	if block := s.findCandidate(payloadHash); block != nil && block.check == nil && block.requestCount > 0 {
		s.sendToPeer(peer, &BlockRequest{Height: s.view.GetHeight(), PayloadHash: payloadHash})
	}
}

func (s *candidateSet) retryBlockRequests(now time.Duration) {
	for _, block := range s.blocks {
		if now < block.requestAt {
			continue
		}
		signers := slices.Collect(block.certificate.Signers.GetIndexes())
		targets := make([]int, min(blockRequestFanout, len(signers)))
		for offset := range targets {
			targets[offset] = signers[(max(s.selfIndex, 0)+block.requestCount*blockRequestFanout+offset)%len(signers)]
		}
		// The certificate goes along, because this node may be the only honest one that holds it.
		s.sendToIndexes(targets, &CertificateMessage{Certificate: *block.certificate})
		s.sendToIndexes(targets, &BlockRequest{Height: s.view.GetHeight(), PayloadHash: block.payloadHash})
		block.requestCount++
		block.requestAt = now + min(lagDelay*time.Duration(block.requestCount), maxRetryDelay)
	}
}

func (s *candidateSet) getBlockRequestDeadline() time.Duration {
	deadline := never
	for _, block := range s.blocks {
		deadline = min(deadline, block.requestAt)
	}
	return deadline
}

func (s *candidateSet) handleBlockRequest(peer transport.PeerID, request *BlockRequest) {
	if parent := s.height.parentManifest; parent != nil && parent.Header.Payload.GetHash() == request.PayloadHash {
		s.sendToPeer(peer, &BlockResponse{Manifest: parent})
	}
	if request.Height < s.view.GetHeight() {
		s.sendToPeer(peer, &StatusMessage{Position: s.getPosition()})
	} else if block := s.findCandidate(request.PayloadHash); block != nil && block.check != nil {
		s.sendToPeer(peer, &BlockResponse{Manifest: block.manifest})
	}
}

func (s *candidateSet) handleBlockResponse(peer transport.PeerID, manifest *types.Manifest) {
	if manifest.Header.Context == s.view.Context && s.findCandidate(manifest.Header.Payload.GetHash()) != nil {
		s.loadBlock(peer, manifest, false)
	}
}

// findCommittedManifest returns the manifest of the block that commit certifies, or nil if consensus has not checked it.
func (s *candidateSet) findCommittedManifest(commit *types.SignedStatement) *types.Manifest {
	if commit != nil {
		if block := s.findCandidate(commit.ValueHash); block.isValid() && block.manifest.Header.Context.Height == commit.Height {
			return block.manifest
		}
	}
	return nil
}

// hasProposedBlock reports whether this node has the round's proposal, and its parts or a certificate that others have them.
func (s *candidateSet) hasProposedBlock() bool {
	proposal := s.round.proposal
	if proposal == nil {
		return false
	}
	block := s.findCandidate(s.round.payloadHash)
	return proposal.Polka != nil || (block != nil && (block.check != nil || block.certificate != nil || s.config.IsBlockReceived(block.payloadHash)))
}
