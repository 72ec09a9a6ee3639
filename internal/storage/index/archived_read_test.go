package index

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
)

func TestSilentArchiveDelaysNoNewCommit(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	started, resumed := make(chan struct{}), make(chan struct{})
	defer close(resumed)
	f.reopenIndex(func() {
		f.commitHeights(maxAscendingHeights + 20)
		requireNoError(t, f.config.Store.Prune(maxAscendingHeights+10))
		f.config.Store.SetArchive(historygen.SilentArchive(func() {
			select {
			case started <- struct{}{}:
				<-resumed
			case <-resumed:
			}
		}))
	})
	<-started
	f.commitHeights(3)
	f.waitForCoverage(maxAscendingHeights + 11)
}
