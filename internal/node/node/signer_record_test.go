package node

import (
	"fmt"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestSurveyRefusesWhileALaterBlockMayExistUnlessTheOperatorGivesItUp(t *testing.T) {
	const tip = 10
	validators, unknownKey := chaintest.NewFixture(chaintest.Options{ValidatorCount: 4}).Genesis.Validators, chaintest.GetNodeKey(9).GetPublicKey()
	wiped, intact := health.State{Height: tip, Obstacle: health.MissingSignerRecord}, health.State{Height: tip, Obstacle: health.IncompleteFence}
	ahead, agreedHeight := health.State{Height: 1000, CanVote: true}, new(types.Height(tip))
	marked := health.State{Height: tip, CommittedHeight: tip + 1}
	agreed, ignoring := Declarations{AgreedHeight: agreedHeight}, Declarations{IgnoresUnknownNodes: true, AgreedHeight: agreedHeight}
	for name, test := range map[string]struct {
		// states are those of the four validators, and then of a node with unknownKey.
		states        []health.State
		declarations  Declarations
		expectedError string
	}{
		"backups answer like intact disks": {[]health.State{wiped, wiped, intact, intact}, Declarations{}, "--agreed-height"},
		"joined validator against backups": {[]health.State{wiped, wiped, intact, intact, ahead}, agreed, unknownKey.String()},
		"validator ahead":                  {[]health.State{wiped, intact, intact, ahead}, agreed, "v003 says that it is at height 1000"},
		"false claim is given up":          {[]health.State{wiped, intact, intact, ahead}, Declarations{LostPeers: []string{"v003"}, AgreedHeight: agreedHeight}, "<nil>"},
		"a quarter is intact":              {[]health.State{wiped, wiped, wiped, intact}, Declarations{}, "--agreed-height"},
		"height is agreed":                 {[]health.State{wiped, wiped, wiped, intact}, agreed, "<nil>"},
		"another height is agreed":         {[]health.State{wiped, wiped, intact, intact}, Declarations{AgreedHeight: new(types.Height(tip + 1))}, "the agreed height is 11"},
		"joined validator ahead":           {[]health.State{wiped, wiped, wiped, intact, ahead}, agreed, unknownKey.String()},
		"stranger's claim is given up":     {[]health.State{wiped, wiped, wiped, intact, ahead}, Declarations{LostPeers: []string{unknownKey.String()}, AgreedHeight: agreedHeight}, "<nil>"},
		"unknown nodes are ignored":        {[]health.State{wiped, wiped, wiped, intact, ahead}, ignoring, "<nil>"},
		"peer knows of a later height":     {[]health.State{wiped, wiped, wiped, marked}, ignoring, "v003 knows from its signer mark"},
		"false mark is given up":           {[]health.State{wiped, wiped, wiped, marked}, Declarations{LostPeers: []string{"v003"}, AgreedHeight: agreedHeight}, "<nil>"},
		"a validator is not ignored":       {[]health.State{wiped, wiped, wiped, ahead}, ignoring, "v003 says that it is at height 1000"},
	} {
		s := &survey{Declarations: test.declarations, tip: tip, sets: []*types.ValidatorSet{validators}, answers: map[transport.PeerID]health.Answer{}}
		for index, state := range test.states {
			key := unknownKey
			if index < validators.GetCount() {
				key = validators.GetValidator(index).NodeKey
			}
			s.answers[key] = health.Answer{State: state}
		}
		if err := s.checkAnswers(); !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expectedError)
		}
	}
}
