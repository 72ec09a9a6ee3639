package blocksync

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const maxSurveyDownloads = 4

// stopSurvey selects protocol 2 for the certified block at height, which would end protocol 1, while no certificate covers its
// next context: a chain that has just upgraded may need this node for every such certificate. It passes once a quorum is just
// below that block or has executed it in protocol 2, which is impossible after a quorum has executed it in protocol 1.
type stopSurvey struct {
	height    types.Height
	hasPassed bool
	// tips holds the claims since the start of the survey, and versions those of the context after height.
	tips            map[transport.PeerID]types.Height
	versions        map[transport.PeerID]types.ContextVersion
	nextRequestTime time.Duration
	downloadCount   int
}

// adoptCommittedProtocol reports whether the block at stopHeight, which would end protocol 1, may be applied. A quorum on
// a release without protocol 2 may have passed that stop, so the block waits for a certificate of its next context, or for the stopSurvey.
func (s *Syncer) adoptCommittedProtocol(stopHeight types.Height) bool {
	slot, nextSlot := s.catchUp.slots[stopHeight], s.catchUp.slots[stopHeight+1]
	switch {
	case slot == nil || slot.proven == nil || s.catchUp.isApplying:
		return false
	case slot.proven.confirm != nil:
		s.config.AdoptProtocol(slot.proven.commit.NextContext)
	case nextSlot != nil && nextSlot.proven != nil:
		s.config.AdoptProtocol(nextSlot.proven.commit.Header.Context)
	default:
		s.startStopSurvey(stopHeight)
		return s.stopSurvey.hasPassed
	}
	return true
}

// SurveyStop calls Config.AdoptProtocol once the certified block at stopHeight may be executed in protocol 2.
func (s *Syncer) SurveyStop(stopHeight types.Height) {
	s.config.Loop.Post(func() { s.startStopSurvey(stopHeight) })
}

func (s *Syncer) startStopSurvey(stopHeight types.Height) {
	if s.stopSurvey.height < stopHeight {
		s.stopSurvey = stopSurvey{height: stopHeight, tips: map[transport.PeerID]types.Height{}, versions: map[transport.PeerID]types.ContextVersion{}}
		s.advanceStopSurvey()
	}
}

func (s *Syncer) advanceStopSurvey() {
	survey, view := &s.stopSurvey, s.config.GetView()
	if survey.height != view.GetHeight() || survey.hasPassed {
		return
	}
	now := s.config.Loop.GetMonotonicTime()
	isRequestDue := now >= survey.nextRequestTime
	if isRequestDue {
		survey.nextRequestTime = now + probeInterval
	}
	var power types.Power
	for _, validator := range view.Validators.GetValidators() {
		id := validator.NodeKey
		if version, hasVersion := survey.versions[id]; id == s.config.Self || survey.tips[id] == survey.height-1 || (hasVersion && version != types.ContextVersion1) {
			power += validator.Power
		} else if isRequestDue {
			s.config.Network.Send(id, transport.Sync, encodeMessage(&statusRequest{}))
		}
	}
	// The certified block above has the context that decides.
	if survey.hasPassed = view.Validators.IsQuorum(power) && s.GetTarget() <= survey.height; survey.hasPassed {
		s.config.AdoptProtocol(types.Context{Height: survey.height + 1, Version: types.ContextVersion2})
		return
	}
	for survey.downloadCount < maxSurveyDownloads {
		source := s.selectPeer(func(candidate *peer) bool {
			_, hasVersion := survey.versions[candidate.id]
			return candidate.power > 0 && survey.tips[candidate.id] == survey.height && !hasVersion && candidate.downloadCount == 0
		})
		if source == nil {
			return
		}
		s.fetchStopVersion(source, survey.height)
	}
}

func (s *Syncer) fetchStopVersion(source *peer, stopHeight types.Height) {
	s.stopSurvey.downloadCount++
	var proven *provenBlock
	s.fetchVerified(source, objectKey{kind: blockObject, index: uint64(stopHeight)}, largestBlockObjectBytes, func(chunks [][]byte) (err error) {
		proven, err = s.verifyBlockObject(chunks, stopHeight)
		return err
	}, func(isValid bool) {
		if s.stopSurvey.height != stopHeight {
			return
		}
		if s.stopSurvey.downloadCount--; isValid {
			s.stopSurvey.versions[source.id] = proven.commit.NextContext.Version
		}
		s.advanceSync()
	})
}

// recordSurveyedTip takes the tip that sender has just claimed.
func (s *Syncer) recordSurveyedTip(sender *peer) {
	if s.stopSurvey.height == s.getTip()+1 {
		s.stopSurvey.tips[sender.id] = sender.claimedTip
	}
}
