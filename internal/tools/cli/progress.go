package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

const (
	progressBarInterval  = 200 * time.Millisecond
	progressLineInterval = 10 * time.Second
)

// trackProgress shows getCount out of totalCount until stop is called: as a bar on a terminal, and
// otherwise as a line every ten seconds.
func trackProgress(output io.Writer, description string, totalCount int, getCount func() int64) (stop func()) {
	interval, finish := progressLineInterval, func() {}
	show := func() { fmt.Fprintf(output, "%s: %d of %d\n", description, getCount(), totalCount) }
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		bar := progressbar.NewOptions(totalCount, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description),
			progressbar.OptionShowCount(), progressbar.OptionClearOnFinish())
		interval, show, finish = progressBarInterval, func() { _ = bar.Set64(getCount()) }, func() { _ = bar.Finish() }
	}
	stopped := make(chan struct{})
	var task sync.WaitGroup
	task.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				show()
			case <-stopped:
				finish()
				return
			}
		}
	})
	return func() {
		close(stopped)
		task.Wait()
	}
}
