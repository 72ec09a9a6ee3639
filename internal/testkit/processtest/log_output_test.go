package processtest

import (
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

func TestValidatorWithAFullOrClosedLogPipeVotesAndStops(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v002", "v003")
	for _, isClosed := range []bool{false, true} {
		reader, writer, err := os.Pipe()
		requireNoError(t, err)
		requireNoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		_, _ = writer.Write(make([]byte, 4<<20)) // Fills the pipe, and then times out.
		if isClosed {
			requireNoError(t, reader.Close())
		}
		command := devnettest.NewCommand(t, "node", "--home", c.GetHomeDirectory("v002"))
		command.Stderr = writer
		requireNoError(t, command.Start())
		c.waitForOperatorPage(2, "/servingz", http.StatusOK, "ok")
		c.settlePayment("1.00")
		requireNoError(t, command.Process.Signal(syscall.SIGTERM))
		killTimer := time.AfterFunc(time.Minute, func() { _ = command.Process.Kill() })
		requireNoError(t, command.Wait())
		killTimer.Stop()
		_, _ = reader.Close(), writer.Close()
	}
}
