package scenario

import (
	"cmp"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/blackbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func TestRecordedRunComparesAccusationsWithTheDeclaredOffenses(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, directory := t.Context(), t.TempDir()
	requireNoError(devnet.Init(directory, devnettest.NewInitOptions(t, 5)))
	group, err := OpenFaultyGroup(ctx, directory)
	requireNoError(err)
	cluster := group.run.cluster
	t.Cleanup(func() { requireNoError(cluster.Close()) })
	names := cluster.ListNames("")
	if group.StartFlood(1, time.Second) == nil || group.Start([]string{"unknown"}) == nil {
		t.Error("a flood before the start, or an unknown validator, was accepted")
	}
	requireNoError(group.Start(names[:1]))
	requireNoError(cluster.Start(ctx, names...)) // Those outside the plan follow the protocol.
	requireNoError(cluster.WaitUntilCommitting(ctx, stepTimeout, names...))
	options := blackbox.NewRecordOptions()
	options.Rate = 100
	recorder, err := blackbox.NewRecorder(ctx, cluster, options)
	requireNoError(err)

	stop := make(chan struct{})
	go func() {
		defer close(stop)
		waitForHeights := func(count int) error {
			for target := int(recorder.GetAcknowledgedHeight()) + count; int(recorder.GetAcknowledgedHeight()) < target; {
				if err := wait.ForDelay(ctx, pollInterval); err != nil {
					return err
				}
			}
			return nil
		}
		if err := cmp.Or(waitForHeights(floodHeightCount+3), group.SendDoubleVote(names[0], names[1:2]), group.StartFlood(2000, time.Second), waitForHeights(commitDeadline+3)); err != nil {
			t.Error(err)
		}
		if group.SendDoubleVote(names[1], nil) == nil || group.StartFlood(1, time.Second) == nil {
			t.Error("an offense of an honest validator, or a second flood, was accepted")
		}
	}()
	record, err := recorder.Run(ctx, stop)
	<-stop
	requireNoError(err)
	requireNoError(cluster.Close())
	audit, err := blackbox.AuditDisks(cluster, "last", names)
	requireNoError(err)
	report, err := blackbox.Check(record, []*blackbox.Audit{audit})
	requireNoError(err)
	requireNoError(report.GetError())
	if count, expected := report.Counts["committed_offenses"], 2*floodHeightCount+1; count != expected {
		t.Errorf("%d offenses are committed, expected %d", count, expected)
	}

	audit.Disks[0].Offenses = nil
	report, err = blackbox.Check(record, []*blackbox.Audit{audit})
	if err != nil || report.Violations[blackbox.NoFalseAccusation] == nil {
		t.Errorf("without the declared offenses: report %+v, error %v", report, err)
	}
}
