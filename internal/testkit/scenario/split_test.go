package scenario

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

// planDelayingLog blocks a scenario once, between the choice of the split's height and the publication of the plan.
type planDelayingLog struct {
	io.Writer
	once sync.Once
}

func (l *planDelayingLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("splitting the honest validators")) {
		l.once.Do(func() { time.Sleep(5 * planLead) })
	}
	return l.Writer.Write(line)
}

func TestForkIsStagedAfterALatePlan(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	directory, log := devnettest.NewOutputDirectory(t), &planDelayingLog{Writer: t.Output()}
	if _, err := Run(t.Context(), equivocationScenario.name, newSmallOptions(directory, log)); err != nil {
		t.Fatal(err)
	}
	log.once.Do(func() { t.Error("the plan was not delayed") })
	checkOutputAsAnAuditor(t, directory)
}
