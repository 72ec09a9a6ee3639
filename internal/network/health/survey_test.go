package health

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

func TestSurveyKeepsAnAnswerThatArrivesAfterTheProbe(t *testing.T) {
	prober, peer := NewSurveyProber(nil, nil), transport.PeerID{1}
	prober.HandleMessage(peer, message{version: surveyVersion, nonce: 7, isAnswer: true, state: State{Height: 3, CommittedHeight: 9}}.encode())
	if answer := prober.GetSurveyAnswers()[peer]; answer.Height != 3 || answer.CommittedHeight != 9 {
		t.Errorf("the answer is %+v, expected the heights 3 and 9", answer)
	}
}
