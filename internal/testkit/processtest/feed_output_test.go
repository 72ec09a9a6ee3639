package processtest

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/cli"
)

// unsyncableFile is a regular file whose content never becomes durable.
type unsyncableFile struct{ *os.File }

func (unsyncableFile) Sync() error { return errors.New("injected sync error") }

func TestCommandFailsIfItsOutputIsLost(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 4))
	devnettest.Run(t, 0, "transfer", "submit", writeTemporaryFile(t, "payments.csv", paymentHeader+"101,201,1.00,USD,FEED-1,\n"), "--devnet", cluster.Directory)
	output, err := os.Create(filepath.Join(t.TempDir(), "entries.csv"))
	requireNoError(t, err)
	feed := []string{"feed", "--firm", "firm01", "--cursor-file", filepath.Join(t.TempDir(), "cursor"), "--devnet", cluster.Directory}
	var stderr strings.Builder
	if exitCode := cli.Run(t.Context(), feed, unsyncableFile{output}, &stderr); exitCode != 1 {
		t.Errorf("feed without a sync exited with %d, expected 1: %s", exitCode, &stderr)
	}
	expectText(t, devnettest.Run(t, 0, feed...).Stdout, "FEED-1")

	requireNoError(t, output.Close())
	if exitCode := cli.Run(t.Context(), []string{"account", "get", "101", "--devnet", cluster.Directory}, output, io.Discard); exitCode != 1 {
		t.Errorf("account get with a closed output exited with %d, expected 1", exitCode)
	}
}
