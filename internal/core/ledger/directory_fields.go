package ledger

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// directoryField encodes one part of a Directory, for both its hash and its snapshot.
type directoryField struct {
	appendTo func(d *Directory, buffer []byte) []byte
	// read runs after the fields of the earlier protocols, except Roster, so it may index Firms or Tenures.
	read func(d *Directory, reader *codec.Reader)
}

// protocol3Fields is the state that Protocol3 adds, in the order of its encoding. The earlier protocols encode none of
// it, so their rules must leave it at its zero value.
var protocol3Fields = []directoryField{
	{(*Directory).appendPassedStops, (*Directory).readPassedStops},
	{(*Directory).appendOffenseCounts, (*Directory).readOffenseCounts},
}

// protocol4Fields also has the state that Protocol4 adds.
var protocol4Fields = append(slices.Clone(protocol3Fields),
	directoryField{(*Directory).appendPayees, (*Directory).readPayees},
	directoryField{(*Directory).appendMandates, (*Directory).readMandates},
)

// protocol5Fields also has the state that Protocol5 adds.
var protocol5Fields = append(slices.Clone(protocol4Fields),
	directoryField{(*Directory).appendMandateSequences, (*Directory).readMandateSequences},
	directoryField{(*Directory).appendKeyGrants, (*Directory).readKeyGrants},
	directoryField{(*Directory).appendReviewSequences, (*Directory).readReviewSequences},
)

func (d *Directory) getAddedFields() []directoryField {
	switch {
	case d.Protocol < types.Protocol3:
		return nil
	case d.Protocol == types.Protocol3:
		return protocol3Fields
	case d.Protocol == types.Protocol4:
		return protocol4Fields
	}
	return protocol5Fields
}
