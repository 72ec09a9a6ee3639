package ledger

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// MaxFirmPostedRows bounds the rows of one firm's open posts.
	MaxFirmPostedRows = 65_536
	// MaxFirmEndedPosts is the number of a firm's posts that are kept after their end. The reference index has the others.
	MaxFirmEndedPosts = 4096
)

// postSet holds one firm's posts of version 2. A copy of it is a snapshot, and the cost of a change does not grow
// with its size. Only lastSequence and bySequence are replicated; the rest follows from them.
type postSet struct {
	// lastSequence is 0 until the first post. Each post and each end takes the next number.
	lastSequence                         uint64
	bySequence, byID, byReference, byEnd radixTree[PendingGroup]
	openRowCount, endedCount             int
}

func getPostKey(id action.GroupID) treeKey {
	return treeKey{binary.BigEndian.Uint64(id[16:]), binary.BigEndian.Uint64(id[24:])}
}

func hashPostReference(reference string) uint64 {
	return binary.BigEndian.Uint64(new(crypto.HashBytes([]byte(reference)))[:])
}

func (g *PendingGroup) getSequenceKey() treeKey { return treeKey{low: g.Sequence} }

func (g *PendingGroup) getReferenceKey() treeKey {
	return treeKey{hashPostReference(g.Reference), g.Sequence}
}

// storePost adds record, or replaces the open post with its Sequence. It evicts the post that ended first if too many have.
func (s *postSet) storePost(editor *treeEditor, record PendingGroup) {
	if record.Sequence == 0 {
		s.lastSequence++
		record.Sequence = s.lastSequence
	} else {
		s.openRowCount -= len(record.Rows)
	}
	if !record.state.IsOpen() {
		s.lastSequence++
		record.endSequence = s.lastSequence
	}
	if s.indexPost(editor, &record); s.endedCount > MaxFirmEndedPosts {
		endKey, oldest := s.byEnd.findCeiling(treeKey{})
		s.bySequence.deleteKey(editor, oldest.getSequenceKey())
		s.byID.deleteKey(editor, getPostKey(oldest.ID))
		s.byReference.deleteKey(editor, oldest.getReferenceKey())
		s.byEnd.deleteKey(editor, endKey)
		s.endedCount--
	}
}

func (s *postSet) indexPost(editor *treeEditor, record *PendingGroup) {
	s.bySequence.setValue(editor, record.getSequenceKey(), record)
	s.byID.setValue(editor, getPostKey(record.ID), record)
	s.byReference.setValue(editor, record.getReferenceKey(), record)
	if record.state.IsOpen() {
		s.openRowCount += len(record.Rows)
	} else {
		s.byEnd.setValue(editor, treeKey{low: record.endSequence}, record)
		s.endedCount++
	}
}

func (s *postSet) isUsed() bool { return s.lastSequence > 0 }

func (s *postSet) appendTo(buffer []byte) []byte {
	return appendTree(binary.BigEndian.AppendUint64(buffer, s.lastSequence), s.bySequence, (*PendingGroup).appendPost)
}

// appendHash appends what covers all that appendTo writes.
func (s *postSet) appendHash(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, s.lastSequence), new(s.bySequence.getRoot((*PendingGroup).appendPost))[:]...)
}

func readPostSet(reader *codec.Reader) postSet {
	set, editor := postSet{lastSequence: reader.ReadUint64()}, new(treeEditor)
	if !set.isUsed() {
		reader.Fail("post set has last sequence 0")
	}
	readTree(reader, readPost, (*PendingGroup).getSequenceKey, func(record *PendingGroup) { set.indexPost(editor, record) })
	return set
}

// GetGroups iterates over the firm's kept posts whose Sequence is at least firstSequence, in that order.
func (f *Firm) GetGroups(firstSequence uint64) iter.Seq[*PendingGroup] {
	return func(yield func(*PendingGroup) bool) {
		if firstSequence == 0 && slices.ContainsFunc(f.version1Groups, func(group *PendingGroup) bool { return !yield(group) }) {
			return
		}
		for _, group := range f.posts.bySequence.getValuesFrom(treeKey{low: firstSequence}) {
			if !yield(group) {
				return
			}
		}
	}
}

// FindGroupByReference returns the firm's oldest kept post with reference, or nil.
func (f *Firm) FindGroupByReference(reference string) *PendingGroup {
	if index := slices.IndexFunc(f.version1Groups, func(group *PendingGroup) bool { return group.Reference == reference }); index >= 0 {
		return f.version1Groups[index]
	}
	hash := hashPostReference(reference)
	for key, group := range f.posts.byReference.getValuesFrom(treeKey{high: hash}) {
		if key.high != hash {
			break
		}
		if group.Reference == reference {
			return group
		}
	}
	return nil
}

// FindGroup returns the record of the post with id, or nil.
func (d *Directory) FindGroup(id action.GroupID) *PendingGroup {
	if int(id.GetPoster()) >= len(d.Firms) {
		return nil
	}
	firm := &d.Firms[id.GetPoster()]
	if group := firm.posts.byID.findValue(getPostKey(id)); group != nil && group.ID == id {
		return group
	}
	if index := firm.findVersion1Group(id); index >= 0 {
		return firm.version1Groups[index]
	}
	return nil
}

func (f *Firm) findVersion1Group(id action.GroupID) int {
	return slices.IndexFunc(f.version1Groups, func(group *PendingGroup) bool { return group.ID == id })
}

// findEvictableVersion1Group returns the index of the oldest post of version 1 that has ended, or -1.
func (f *Firm) findEvictableVersion1Group(parentTime types.Time) int {
	return slices.IndexFunc(f.version1Groups, func(group *PendingGroup) bool { return !group.GetState(parentTime).IsOpen() })
}

// checkPostCapacity refuses a new post for which the firm has no room.
func (f *Firm) checkPostCapacity(record *PendingGroup, parentTime types.Time) *Refusal {
	switch {
	case record.IsVersion1 && len(f.version1Groups) == MaxFirmVersion1Groups && f.findEvictableVersion1Group(parentTime) < 0:
		return newRefusal(types.StatusLimitExceeded, "firm %q has %d pending groups", f.Name, MaxFirmVersion1Groups)
	case !record.IsVersion1 && f.posts.openRowCount+len(record.Rows) > MaxFirmPostedRows:
		return newRefusal(types.StatusQueueFull, "the open posts of firm %q have %d rows, the limit is %d", f.Name, f.posts.openRowCount, MaxFirmPostedRows)
	}
	return nil
}

// storePost adds record to the posts of its poster, which has room for it, or replaces the post with its ID.
func (e *Execution) storePost(record PendingGroup) {
	directory := e.editDirectory()
	firm := &directory.Firms[record.ID.GetPoster()]
	if !record.IsVersion1 {
		firm.posts.storePost(directory.editor, record)
		return
	}
	groups := slices.Clone(firm.version1Groups)
	if index := firm.findVersion1Group(record.ID); index >= 0 {
		groups[index] = record.seal()
	} else if groups = append(groups, record.seal()); len(groups) > MaxFirmVersion1Groups {
		index = firm.findEvictableVersion1Group(e.view.Context.ParentTime)
		groups = slices.Delete(groups, index, index+1)
	}
	firm.version1Groups = groups
}
