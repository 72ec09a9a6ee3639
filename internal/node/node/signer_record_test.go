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
	for name, test := range map[string]struct {
		// states are those of the four validators, and then of a node with unknownKey.
		states        []health.State
		declarations  Declarations
		expectedError string
	}{
		"half is intact":               {[]health.State{wiped, wiped, intact, intact}, Declarations{}, "<nil>"},
		"stranger against witnesses":   {[]health.State{wiped, wiped, intact, intact, ahead}, Declarations{}, "<nil>"},
		"validator ahead":              {[]health.State{wiped, intact, intact, ahead}, Declarations{}, "v003 says that it is at height 1000"},
		"false claim is given up":      {[]health.State{wiped, intact, intact, ahead}, Declarations{LostPeers: []string{"v003"}}, "<nil>"},
		"a quarter is intact":          {[]health.State{wiped, wiped, wiped, intact}, Declarations{}, "--agreed-height"},
		"height is agreed":             {[]health.State{wiped, wiped, wiped, intact}, Declarations{AgreedHeight: agreedHeight}, "<nil>"},
		"another height is agreed":     {[]health.State{wiped, wiped, intact, intact}, Declarations{AgreedHeight: new(types.Height(tip + 1))}, "the agreed height is 11"},
		"joined validator ahead":       {[]health.State{wiped, wiped, wiped, intact, ahead}, Declarations{AgreedHeight: agreedHeight}, unknownKey.String()},
		"stranger's claim is given up": {[]health.State{wiped, wiped, wiped, intact, ahead}, Declarations{[]string{unknownKey.String()}, agreedHeight}, "<nil>"},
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
