package processtest

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

// A link with a long round trip forms as late. A refusal for silence would advise giving up that validator's blocks.
func TestSurveyForASignerRecordWaitsForAValidatorThatAnswersLate(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for 10 s")
	}
	c := &consortium{Devnet: devnettest.Start(t, devnettest.NewInitOptions(t, 2)), t: t}
	c.stopNodes("v000")
	c.loseMark("v000")
	requireNoError(t, errors.Join(c.Wipe("v000"), c.Pause("v001")))
	defer time.AfterFunc(10*time.Second, func() { _ = c.Resume("v001") }).Stop()
	expectText(t, runCommand(t, 1, recreateAtGenesis, c.GetHomeDirectory("v000")), "v001 says that it is at height")
}
