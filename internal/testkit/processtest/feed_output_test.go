package processtest

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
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
	requireNoError(t, os.Remove(output.Name()))
	if exitCode := cli.Run(t.Context(), feed, output, &stderr); exitCode != 1 || !strings.Contains(stderr.String(), "read back") {
		t.Errorf("feed into a file that it cannot read back exited with %d, expected 1: %s", exitCode, &stderr)
	}
	expectText(t, devnettest.Run(t, 0, append(feed, "--exec", "cat")...).Stdout, "FEED-1")

	requireNoError(t, output.Close())
	if exitCode := cli.Run(t.Context(), []string{"account", "get", "101", "--devnet", cluster.Directory}, output, io.Discard); exitCode != 1 {
		t.Errorf("account get with a closed output exited with %d, expected 1", exitCode)
	}
}

func TestFeedRefusesACursorFileThatAnotherRunUses(t *testing.T) {
	t.Parallel()
	cluster, cursorPath := devnettest.Start(t, devnettest.NewInitOptions(t, 4)), filepath.Join(t.TempDir(), "cursor")
	feed := []string{"feed", "--firm", "firm01", "--exec", "cat", "--cursor-file", cursorPath, "--devnet", cluster.Directory}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	exitCodes := make(chan int, 1)
	go func() { exitCodes <- cli.Run(ctx, append(feed, "--follow"), io.Discard, io.Discard) }()
	waitUntil(t, "the first run has saved its cursor", func() bool {
		_, err := os.Stat(cursorPath)
		return err == nil
	})
	output := devnettest.Run(t, 1, feed...)
	if expectText(t, output.Stderr, "another run"); output.Stdout != "" {
		t.Errorf("the refused run printed %q", output.Stdout)
	}
	if cancel(); <-exitCodes != 0 {
		t.Error("the first run failed")
	}
	devnettest.Run(t, 0, feed...)
}

func TestFeedCursorAdvancesOnlyWhenTheConsumerAcknowledges(t *testing.T) {
	t.Parallel()
	cluster, cursorPath := devnettest.Start(t, devnettest.NewInitOptions(t, 1)), filepath.Join(t.TempDir(), "cursor")
	settleRow := func(reference string) {
		devnettest.Run(t, 0, "transfer", "submit", writeTemporaryFile(t, "payments.csv", paymentHeader+"101,102,1.00,USD,"+reference+",\n"), "--devnet", cluster.Directory)
	}
	feed := []string{"feed", "--firm", "firm00", "--cursor-file", cursorPath, "--devnet", cluster.Directory}
	runConsumer := func(expectedExitCode int, command string) string {
		return devnettest.Run(t, expectedExitCode, append(feed, "--exec", command)...).Stdout
	}
	settleRow("FEED-1")
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var stderr strings.Builder
	if exitCode := cli.Run(t.Context(), feed, writer, &stderr); exitCode != 2 || !strings.Contains(stderr.String(), "--exec") {
		t.Errorf("feed into a pipe exited with %d, expected 2 and the name of --exec: %s", exitCode, &stderr)
	}
	runConsumer(2, " ")
	for _, failure := range []string{"exit 3", "kill -9 $$"} {
		expectText(t, runConsumer(1, "cat; "+failure), "FEED-1")
	}
	output := runConsumer(0, `cat; echo "next $ZUVARO_NEXT_CURSOR"`)
	expectText(t, output, "height,index", "FEED-1")
	nextCursor := findText(t, `next (\d+:\d+)`, output)
	runConsumer(0, "exit 1") // A page without entries starts no consumer.
	settleRow("FEED-2")
	resumedOutput := devnettest.Run(t, 0, "feed", "--firm", "firm00", "--cursor", nextCursor, "--devnet", cluster.Directory).Stdout
	for _, output := range []string{runConsumer(0, "cat"), resumedOutput} {
		if strings.Contains(output, "FEED-1") || strings.Count(output, "FEED-2") != 2 {
			t.Errorf("the next page is %q, expected only the debit and the credit of FEED-2", output)
		}
	}
}

func TestFeedRestartsBookEveryEntryOnce(t *testing.T) {
	t.Parallel()
	cluster, directory := devnettest.Start(t, devnettest.NewInitOptions(t, 1)), t.TempDir()
	settleRow := func(reference string) {
		devnettest.Run(t, 0, "transfer", "submit", writeTemporaryFile(t, "payments.csv", paymentHeader+"101,102,1.00,USD,"+reference+",\n"), "--devnet", cluster.Directory)
	}
	// Each run has a new link to the cursor file, which does not exist at first.
	newArguments := func(arguments ...string) []string {
		link := filepath.Join(t.TempDir(), "link")
		requireNoError(t, os.Symlink(filepath.Join(directory, "cursor"), link))
		return append([]string{"feed", "--firm", "firm00", "--json", "--unbooked", "--cursor-file", link, "--devnet", cluster.Directory}, arguments...)
	}
	expectEntries := func(expectedExitCode, expectedCount int, arguments ...string) string {
		t.Helper()
		output := devnettest.Run(t, expectedExitCode, newArguments(arguments...)...)
		if count := strings.Count(output.Stdout, `"status":"settled"`); count != expectedCount {
			t.Errorf("%q delivers %d settled entries, expected %d: %s", arguments, count, expectedCount, output.Stdout)
		}
		return output.Stdout
	}
	settleRow("FEED-1")
	storedCursor := findText(t, `next (\S+)`, expectEntries(1, 2, "--exec", `cat; echo "next $ZUVARO_NEXT_CURSOR"; exit 1`))
	expectEntries(0, 0, "--exec", "cat", "--cursor", storedCursor)
	expectEntries(0, 0, "--exec", "cat")
	expectEntries(2, 0, "--exec", "cat", "--cursor", "99999999:0")
	settleRow("FEED-2")
	expectEntries(0, 2, "--exec", "cat", "--cursor", storedCursor)
	expectEntries(2, 0, "--exec", "cat", "--cursor", storedCursor)

	// The output ends once no process of the consumer is left.
	settleRow("FEED-3")
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		feed := devnettest.NewCommand(t, newArguments("--exec", `cat | timeout 60 sh -c "trap '' TERM; echo started; sleep 20; echo booked"`)...)
		reader, writer, err := os.Pipe()
		requireNoError(t, err)
		feed.Stdout, feed.Stderr = writer, writer
		requireNoError(t, errors.Join(feed.Start(), writer.Close()))
		_, err = reader.Read(make([]byte, 1))
		requireNoError(t, errors.Join(err, feed.Process.Signal(signal)))
		if output, err := io.ReadAll(reader); err != nil || strings.Contains(string(output), "booked") {
			t.Errorf("after the signal %q the output is %q with the error %v, expected that the consumer ends with the feed", signal, output, err)
		}
		_, _ = feed.Wait(), reader.Close()
	}
	inheritedFile, err := os.Create(filepath.Join(directory, "inherited"))
	requireNoError(t, err)
	feed := devnettest.NewCommand(t, newArguments("--exec", "cat >&3")...)
	feed.ExtraFiles = []*os.File{inheritedFile}
	requireNoError(t, errors.Join(feed.Run(), inheritedFile.Close()))
	if content, err := os.ReadFile(inheritedFile.Name()); err != nil || strings.Count(string(content), `"status":"settled"`) != 2 {
		t.Errorf("descriptor 3 of the consumer got %q with the error %v, expected two settled entries", content, err)
	}
}

func TestFeedChecksANewCursorBeforeItSavesItAndWaitsThroughAnOutage(t *testing.T) {
	t.Parallel()
	cluster, cursorPath := devnettest.Start(t, devnettest.NewInitOptions(t, 1)), filepath.Join(t.TempDir(), "cursor")
	feed := []string{"feed", "--firm", "firm00", "--exec", "cat", "--cursor-file", cursorPath, "--cursor", "99999999:0", "--devnet", cluster.Directory}
	devnettest.Run(t, 2, feed...)
	if _, err := os.Stat(cursorPath); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the file of a refused cursor gives the error %v, expected that it does not exist", err)
	}
	devnettest.Run(t, 0, "devnet", "down", "--dir", cluster.Directory)
	command := devnettest.NewCommand(t, append(feed, "--follow", "--timeout", "1s")...)
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	command.Stderr = writer
	requireNoError(t, errors.Join(command.Start(), writer.Close()))
	line, _ := bufio.NewReader(reader).ReadString('\n')
	expectText(t, line, "Still trying")
	requireNoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()))
}
