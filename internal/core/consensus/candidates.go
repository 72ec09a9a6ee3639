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

func (m *Machine) findCandidate(payloadHash types.Hash) *candidate {
	index := slices.IndexFunc(m.height.candidates, func(block *candidate) bool { return block.payloadHash == payloadHash })
	if index < 0 {
		return nil
	}
	return m.height.candidates[index]
}

func (m *Machine) addCandidate(payloadHash types.Hash) *candidate {
	block := m.findCandidate(payloadHash)
	if block == nil {
		block = &candidate{payloadHash: payloadHash, requestAt: never}
		m.height.candidates = append(m.height.candidates, block)
	}
	block.round = m.round.number
	return block
}

// dropOldCandidates forgets the uncertified blocks of rounds before the previous one, and returns their payload hashes.
func (m *Machine) dropOldCandidates() (dropped []types.Hash) {
	m.height.candidates = slices.DeleteFunc(m.height.candidates, func(block *candidate) bool {
		isOld := block.certificate == nil && block.round+1 < m.round.number
		if isOld {
			dropped = append(dropped, block.payloadHash)
		}
		return isOld
	})
	return dropped
}

func (m *Machine) loadBlock(source transport.PeerID, manifest *types.Manifest, isStreamed bool) {
	if block := m.addCandidate(manifest.Header.Payload.GetHash()); block.check == nil {
		block.manifest = manifest
		m.emitEffect(LoadBlock{Manifest: manifest, Sources: []transport.PeerID{source}, IsStreamed: isStreamed})
	}
}

// HandleStoredBlock offers the manifest of the locked block that was read from disk for LoadLockedBlock.
func (m *Machine) HandleStoredBlock(manifest *types.Manifest) {
	m.handleBlockResponse(m.config.Self, manifest)
}

// HandleCheckedBlock reports that the block of a LoadBlock effect of this height is in hand.
func (m *Machine) HandleCheckedBlock(payloadHash types.Hash, check BlockCheck) {
	if block := m.findCandidate(payloadHash); block != nil && block.manifest != nil {
		if block.check == nil {
			m.recordOpenDeadline(check.OpenDeadline)
		}
		block.check, block.requestAt = &check, never
		m.applyRules()
	}
}

// requestBlock starts to obtain the block of a certificate that came from peer.
func (m *Machine) requestBlock(peer transport.PeerID, certificate types.SignedStatement) {
	block := m.addCandidate(certificate.ValueHash)
	if block.certificate = &certificate; block.check != nil {
		return
	}
	block.requestAt = min(block.requestAt, m.getNow()+lagDelay)
	if block.manifest == nil {
		m.sendToPeer(peer, &BlockRequest{Height: certificate.Height, PayloadHash: block.payloadHash})
	}
}

// requestLockedBlock asks a peer that is locked on a block which the polka's signers have not supplied.
// They do not store a block that they only prevoted, and the locked peer need not be one of them.
func (m *Machine) requestLockedBlock(peer transport.PeerID, payloadHash types.Hash) {
	if block := m.findCandidate(payloadHash); block != nil && block.check == nil && block.requestCount > 0 {
		m.sendToPeer(peer, &BlockRequest{Height: m.view.GetHeight(), PayloadHash: payloadHash})
	}
}

func (m *Machine) retryBlockRequests(now time.Duration) {
	for _, block := range m.height.candidates {
		if now < block.requestAt {
			continue
		}
		signers := slices.Collect(block.certificate.Signers.GetIndexes())
		targets := make([]int, min(blockRequestFanout, len(signers)))
		for offset := range targets {
			targets[offset] = signers[(max(m.selfIndex, 0)+block.requestCount*blockRequestFanout+offset)%len(signers)]
		}
		// The certificate goes along, because this node may be the only honest one that holds it.
		m.sendToIndexes(targets, &CertificateMessage{Certificate: *block.certificate})
		m.sendToIndexes(targets, &BlockRequest{Height: m.view.GetHeight(), PayloadHash: block.payloadHash})
		block.requestCount++
		block.requestAt = now + min(lagDelay*time.Duration(block.requestCount), maxRetryDelay)
	}
}

func (m *Machine) getBlockRequestDeadline() time.Duration {
	deadline := never
	for _, block := range m.height.candidates {
		deadline = min(deadline, block.requestAt)
	}
	return deadline
}

func (m *Machine) handleBlockRequest(peer transport.PeerID, request *BlockRequest) {
	if parent := m.height.parentManifest; parent != nil && parent.Header.Payload.GetHash() == request.PayloadHash {
		m.sendToPeer(peer, &BlockResponse{Manifest: parent})
	}
	if request.Height < m.view.GetHeight() {
		m.sendToPeer(peer, &StatusMessage{Position: m.GetPosition()})
	} else if block := m.findCandidate(request.PayloadHash); block != nil && block.check != nil {
		m.sendToPeer(peer, &BlockResponse{Manifest: block.manifest})
	}
}

func (m *Machine) handleBlockResponse(peer transport.PeerID, manifest *types.Manifest) {
	if manifest.Header.Context == m.view.Context && m.findCandidate(manifest.Header.Payload.GetHash()) != nil {
		m.loadBlock(peer, manifest, false)
	}
}

// isDeadlineOverdue reports whether a block would execute an action after its deadline by this node's clock. The tolerance
// grows with the round, so that a slow network cannot keep every honest proposer's block from a polka.
func (m *Machine) isDeadlineOverdue(deadline types.Time) bool {
	tolerance := types.Time(m.view.Parameters.MaxClockDriftMs) * (types.Time(m.round.number) + 1)
	now := m.config.Clock.GetWallTime()
	return deadline != 0 && deadline < now && now-deadline > tolerance
}
