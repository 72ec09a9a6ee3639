package blocksync

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Validators that return together need the same blocks and the same snapshot. Each tells its site what it needs, and the members
// of such a group divide the chunks by rendezvous hashing: a node asks the member of its machine with the highest score for a chunk,
// that one asks the highest of the site, and only that one asks a peer that holds the object. A chunk thus enters each site and
// each machine once. Scores rise along a path, so nodes that disagree about the members form no cycle. See journal/recovery-traffic.md.
const (
	noticeInterval = 500 * time.Millisecond
	noticeLifetime = 3 * noticeInterval
	// noticeAnswerTime is how long the members of a site take to answer a new one.
	noticeAnswerTime = 30 * time.Millisecond
	// A node asks no member that is over maxMemberLag heights behind it, or else the slowest would set the pace of the site.
	// It renews its notice after noticeHeightCount heights.
	maxMemberLag, noticeHeightCount = 4, 2
)

// membership is what a node has announced. Each part holds until its end time.
type membership struct {
	tip, snapshotHeight             types.Height
	catchUpEndTime, snapshotEndTime time.Duration
}

func (m *membership) isActive(now time.Duration) bool {
	return now < max(m.catchUpEndTime, m.snapshotEndTime)
}

func (m *membership) setSnapshot(height types.Height, now time.Duration) {
	if height != m.snapshotHeight {
		m.catchUpEndTime = 0
	}
	m.snapshotHeight, m.snapshotEndTime = height, now+noticeLifetime
}

// needsSoon reports whether the node will download the object with key, or has it already.
func (m *membership) needsSoon(key objectKey, now time.Duration) bool {
	if key.kind == snapshotObject {
		return now < m.snapshotEndTime && m.snapshotHeight == types.Height(key.index)
	}
	return key.kind == sharedBlockObject && now < m.catchUpEndTime && types.Height(key.index) <= m.tip+2*maxCatchUpWindow
}

// sharingGroup announces this node's needs, and tracks those of its site.
type sharingGroup struct {
	*services
	own membership
	// readyTime is when the members have answered this node's first notice.
	readyTime time.Duration
}

// announceCatchUp starts or renews this node's membership for the blocks after tip.
func (g *sharingGroup) announceCatchUp(tip types.Height) {
	now := g.config.Loop.GetMonotonicTime()
	if isNew := now >= g.own.catchUpEndTime; isNew || now >= g.own.catchUpEndTime-noticeLifetime+noticeInterval || (tip >= g.own.tip+noticeHeightCount && now >= g.own.catchUpEndTime-noticeLifetime+noticeInterval/2) {
		g.own.tip, g.own.catchUpEndTime = tip, now+noticeLifetime
		if g.sendNotices(objectKey{kind: catchUpNoticeObject, index: uint64(tip)}) && isNew {
			g.readyTime = now + noticeAnswerTime
			g.config.Loop.PostAfter(noticeAnswerTime, g.advanceSync)
		}
	}
}

// announceSnapshot starts or renews this node's membership for the snapshot of height. Its start ends that for blocks.
func (g *sharingGroup) announceSnapshot(height types.Height) {
	now := g.config.Loop.GetMonotonicTime()
	if height != g.own.snapshotHeight || now >= g.own.snapshotEndTime-noticeLifetime+noticeInterval {
		g.own.setSnapshot(height, now)
		g.sendNotices(objectKey{kind: snapshotNoticeObject, index: uint64(height)})
	}
}

// sendNotices reports whether it had a recipient.
func (g *sharingGroup) sendNotices(key objectKey) bool {
	g.peers.refreshPeers()
	recipientCount := 0
	for _, candidate := range g.peers.list {
		if candidate.power > 0 && g.config.IsAtSite(candidate.id) && (recipientCount < transport.MaxDirectFanout || g.config.IsOnMachine(candidate.id)) {
			g.sendNotice(candidate, key)
			recipientCount++
		}
	}
	return recipientCount > 0
}

func (g *sharingGroup) sendNotice(recipient *peer, key objectKey) {
	g.peers.sendMessage(recipient, &chunkRequest{downloadID: g.downloads.reserveID(), key: key})
}

// handleNotice answers a new member with this node's own notice.
func (g *sharingGroup) handleNotice(sender *peer, key objectKey) {
	if g.peers.refreshPeers(); sender.power == 0 || !g.peers.admitMessage(sender) || !g.config.IsAtSite(sender.id) {
		return
	}
	now, height, member := g.config.Loop.GetMonotonicTime(), types.Height(key.index), &sender.membership
	isNew := !member.isActive(now)
	if key.kind == catchUpNoticeObject {
		member.tip, member.catchUpEndTime = height, now+noticeLifetime
	} else {
		isNew = now >= member.snapshotEndTime
		member.setSnapshot(height, now)
	}
	if isNew && now < g.own.snapshotEndTime {
		g.sendNotice(sender, objectKey{kind: snapshotNoticeObject, index: uint64(g.own.snapshotHeight)})
	}
	if isNew && now < g.own.catchUpEndTime && key.kind == catchUpNoticeObject {
		g.sendNotice(sender, objectKey{kind: catchUpNoticeObject, index: uint64(g.own.tip)})
	}
}

// hasFallenBehind reports whether candidate is no member for the object with key because of its lag.
func (g *sharingGroup) hasFallenBehind(candidate *peer, key objectKey) bool {
	return key.kind == sharedBlockObject && candidate.membership.tip+maxMemberLag < g.local.getTip()
}

// listMembers returns the usable members for the object with key.
func (g *sharingGroup) listMembers(key objectKey) (members []member) {
	now := g.config.Loop.GetMonotonicTime()
	for _, candidate := range g.peers.list {
		if candidate.membership.needsSoon(key, now) && !g.hasFallenBehind(candidate, key) && now >= candidate.exclusionEndTime && g.config.IsAtSite(candidate.id) {
			members = append(members, member{candidate, g.config.IsOnMachine(candidate.id)})
		}
	}
	return members
}

// isSiteCatchingUp reports whether this node or a member has announced a download.
func (g *sharingGroup) isSiteCatchingUp() bool {
	now := g.config.Loop.GetMonotonicTime()
	return g.own.isActive(now) || slices.ContainsFunc(g.peers.list, func(entry *peer) bool { return entry.membership.isActive(now) })
}

// findGroupSnapshot returns the height for which isUsable holds and that most members download, or 0.
func (g *sharingGroup) findGroupSnapshot(isUsable func(types.Height) bool) (selected types.Height) {
	now, counts := g.config.Loop.GetMonotonicTime(), map[types.Height]int{}
	for _, candidate := range g.peers.list {
		if height := candidate.membership.snapshotHeight; now < candidate.membership.snapshotEndTime && isUsable(height) {
			if counts[height]++; counts[height] > counts[selected] {
				selected = height
			}
		}
	}
	return selected
}

type member struct {
	*peer
	isOnMachine bool
}

// selectRelay returns the member from which self takes a chunk, or the zero value if it is for self to ask a holder.
func selectRelay(self transport.PeerID, members []member, key objectKey, chunkIndex int) member {
	salt := mixBits(key.index<<24 ^ uint64(chunkIndex))
	getScore := func(id *transport.PeerID) uint64 { return mixBits(binary.BigEndian.Uint64(id[:]) ^ salt) }
	var onMachine, atSite member
	machineScore, siteScore := getScore(&self), getScore(&self)
	for _, candidate := range members {
		score := getScore(&candidate.id)
		if candidate.isOnMachine && score > machineScore {
			onMachine, machineScore = candidate, score
		}
		if score > siteScore {
			atSite, siteScore = candidate, score
		}
	}
	if onMachine.peer != nil {
		return onMachine
	}
	return atSite
}

// mixBits spreads each bit of value over the result.
func mixBits(value uint64) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	for range 2 {
		value = (value ^ value>>32) * oddMultiplier
	}
	return value ^ value>>32
}

// deferredRequest is a member's request for a chunk that this node does not have yet.
type deferredRequest struct {
	client  *peer
	request *chunkRequest
}

// deferRequest reports whether request must wait for this node's own download.
func (s *server) deferRequest(client *peer, request *chunkRequest) bool {
	if client.power == 0 || !s.shared.isChunkExpected(request) || !s.config.IsAtSite(client.id) {
		return false
	}
	if client.deferredCount < maxQueuedRequests {
		client.deferredCount++
		s.deferred = append(s.deferred, deferredRequest{client, request})
	}
	return true
}

// resumeDeferredRequests queues those whose chunks have arrived, or never will.
func (s *server) resumeDeferredRequests() {
	var resumed []deferredRequest
	s.deferred = slices.DeleteFunc(s.deferred, func(entry deferredRequest) bool {
		isResumed := !s.shared.isChunkExpected(entry.request)
		if isResumed {
			resumed = append(resumed, entry)
		}
		return isResumed
	})
	for _, entry := range resumed {
		entry.client.deferredCount--
		s.handleChunkRequest(entry.client, entry.request)
	}
}
