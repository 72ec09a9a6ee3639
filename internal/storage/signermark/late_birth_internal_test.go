package signermark

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Release 0.5.0 replaces the file after an outage, commits the block that it had locked before, and marks nothing after the next height.
func TestLegacyMarkAfterABlockFromBeforeAnOutageIsNoCopy(t *testing.T) {
	blockTime := time.Unix(1_800_000_000, 0)
	origin := Origin{BirthTime: blockTime.Add(time.Minute), modificationTime: blockTime.Add(61 * time.Second), lockBirthTime: blockTime.Add(-time.Hour)}
	earlier := &consensus.VotingState{Position: consensus.Position{Height: 9}, ParentTime: types.NewTime(blockTime.Add(-time.Second))}
	var violation error
	if origin.isCopy(0, &consensus.VotingState{Position: consensus.Position{Height: 10}, ParentTime: types.NewTime(blockTime)}, earlier) {
		violation = errors.New("the original file counts as a copy")
	}
	knownissue.ExpectFailure(t, "original-legacy-mark-counts-as-copy", violation)
}
