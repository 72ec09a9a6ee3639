package client

import (
	"log/slog"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestReceiptOverridesAQuorumThatDeniesTheUse(t *testing.T) {
	genesis := proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1).Genesis
	c, err := New(Config{Genesis: genesis, Endpoints: []Endpoint{{URL: "http://127.0.0.1:1"}}}, Options{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	newNode := func(firm types.FirmID) *node { return &node{Endpoint: Endpoint{Firm: proofchain.GetFirmName(firm)}} }
	use := types.Position{Height: 5}
	for _, denyingFirms := range [][]types.FirmID{{0}, {1, 2}} {
		for expected, provenUses := range map[types.Position]map[int]types.Position{use: {0: use}, {}: nil} {
			tally := &referenceTally{quorum: c.getQuorum(proofchain.GetFirmName(0)), referenceCount: 1, provenUses: map[int]types.Position{}}
			claimant := newNode(3)
			isComplete := tally.addClaim(claimant, &indexAnswer{firstUses: []types.Position{use}, coveredHeight: 9})
			for _, firm := range denyingFirms {
				isComplete = isComplete || tally.addClaim(newNode(firm), &indexAnswer{firstUses: make([]types.Position, 1), coveredHeight: 9})
			}
			if isComplete {
				t.Errorf("firms %v decided before the search for the receipt had ended", denyingFirms)
			}
			if !tally.addProvenUses(claimant, provenUses) || tally.getAnswer().firstUses[0] != expected {
				t.Errorf("against firms %v, the answer is %+v, expected %v", denyingFirms, tally.getAnswer(), expected)
			}
		}
	}
}
