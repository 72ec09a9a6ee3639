package gateway

import (
	"net/url"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newGenesis() *types.Genesis { return chaintest.NewFixture(chaintest.Options{}).Genesis }

func TestCursorAndEntriesOfASuccessorDifferFromItsPredecessors(t *testing.T) {
	newTag := func(version types.ProtocolVersion, isSuccessor bool) chainTag {
		genesis := newGenesis()
		if genesis.Version = uint8(version); isSuccessor {
			genesis.Firms[0].Inherited = &types.InheritedState{Status: types.FirmStatusNames[0]}
		}
		return newChainTag(genesis)
	}
	first, oldSuccessor, successor := newTag(types.Protocol4+1, false), newTag(types.Protocol4, true), newTag(types.Protocol4+1, true)
	if first.entryPrefix != "" || oldSuccessor.entryPrefix != "" || successor.entryPrefix == "" {
		t.Errorf("the entry prefixes are %q, %q and %q, expected one only for the last", first.entryPrefix, oldSuccessor.entryPrefix, successor.entryPrefix)
	}
	position := types.Position{Height: 156, Index: 2}
	for _, test := range []struct {
		tag        chainTag
		cursor     string
		isAccepted bool
	}{
		{first, first.formatCursor(position), true},
		{successor, successor.formatCursor(position), true},
		{first, "156:2", true},
		{oldSuccessor, "156:2", true},
		{successor, "156:2", false},
		{successor, first.formatCursor(position), false},
		{oldSuccessor, first.formatCursor(position), false},
		{first, "12345678:156:2", false},
	} {
		if actual, err := test.tag.parseCursor(url.Values{"cursor": {test.cursor}}); (err == nil) != test.isAccepted || (err == nil && actual != position) {
			t.Errorf("%+v reads %q as %v with the error %v, expected acceptance %t", test.tag, test.cursor, actual, err, test.isAccepted)
		}
	}
}
