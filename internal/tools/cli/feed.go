package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// feedGCPercent saves a third of the CPU. Only three pages are live, so the heap stays near 100 MB.
	feedGCPercent  = 400
	feedRetryDelay = time.Second
)

// feedReader is one run of feed.
type feedReader struct {
	clientFlags                  *clientFlags
	firm                         string
	cursor                       feedCursor
	follow, isJSON               bool
	hasDetails, includesUnbooked bool
	consumerCommand              string
}

func newFeedCommand() *cobra.Command {
	f := new(feedReader)
	command := &cobra.Command{
		Use:   "feed --firm NAME",
		Short: "Print a firm's debits and credits in order, from a cursor",
		Long: `Prints every debit and credit of a firm's accounts, each verified against its receipt, as CSV or as
JSON lines. It stops at the current end of the chain unless --follow is set.

--cursor-file advances only once a page is safe, so the next run continues with no gap:
  - Output that is appended to a file is synced first. After a crash, nothing in the file is repeated.
  - With --exec, a shell command gets each page on standard input, and acknowledges it by exit status 0.
    Any other page is delivered again; height, index and direction identify an entry.
A pipe acknowledges nothing, so it is refused. A run fails while another uses the cursor file.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.readFeed(command) },
	}
	f.clientFlags = addClientFlags(command, defaultReadTimeout)
	command.Flags().StringVar(&f.firm, "firm", "", "`NAME` of the firm that owns the accounts")
	command.Flags().StringVar(&f.cursor.flagText, "cursor", "", "first `HEIGHT:INDEX` to read (default: that of --cursor-file, or the start of the chain)")
	command.Flags().StringVar(&f.cursor.path, "cursor-file", "", "resume from this `FILE` if it exists, and keep it up to date")
	command.Flags().StringVar(&f.consumerCommand, "exec", "", "pass each page to this shell `COMMAND`, whose exit status 0 advances the cursor")
	command.Flags().BoolVar(&f.follow, "follow", false, "keep printing new entries, also through outages, until interrupted")
	command.Flags().BoolVar(&f.isJSON, "json", false, "print one JSON object a line instead of CSV")
	command.Flags().BoolVar(&f.includesUnbooked, "unbooked", false, "add the entries that move no money: waiting rows, and instructions that ended unsettled; implies --details")
	addDetailsFlag(command, &f.hasDetails)
	requireFlags(command, "firm")
	return command
}

// checkDestination refuses a run that would save the cursor of entries that nobody has acknowledged.
func (f *feedReader) checkDestination(command *cobra.Command) error {
	if command.Flags().Changed("exec") && strings.TrimSpace(f.consumerCommand) == "" {
		return errors.New("--exec is empty, which would acknowledge every page unread")
	}
	if f.cursor.path != "" && f.consumerCommand == "" && isPipe(command.OutOrStdout()) {
		return errors.New("--cursor-file cannot be used with output to a pipe, which loses entries if its consumer fails; " +
			"replace `| COMMAND` with `--exec 'COMMAND'`, or append to a file with `>> FILE`")
	}
	return nil
}

func (f *feedReader) readFeed(command *cobra.Command) error {
	if err := f.checkDestination(command); err != nil {
		return newUsageError(err)
	}
	if f.cursor.path != "" {
		f.cursor.path = outputfile.ResolveLinks(f.cursor.path)
		// Two runs from one cursor would both print the entries after it.
		lock, err := vfs.OS{}.Lock(f.cursor.path + cursorLockSuffix)
		if errors.Is(err, vfs.ErrLocked) {
			return fmt.Errorf("another run uses --cursor-file %s, so nothing was printed", f.cursor.path)
		} else if err != nil {
			return newUsageError(fmt.Errorf("--cursor-file %s: %w", f.cursor.path, err))
		}
		defer lock.Close()
	}
	c, clientConfig, err := f.clientFlags.openClient()
	if err != nil {
		return err
	}
	defer c.Close()
	deliverPage, err := f.openDestination(command)
	if err != nil {
		return err
	}
	if err := f.cursor.loadCursor(clientConfig.Genesis, f.firm); err != nil {
		return newUsageError(err)
	}
	ctx := command.Context()
	if err := f.prepareCursorFile(command, c); f.follow && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(feedGCPercent))
	}
	defer func() {
		if f.cursor.Height != 0 {
			command.PrintErrf("Next cursor: %s\n", f.cursor.formatCursor(f.cursor.Position))
		}
	}()
	readContext, cancelRead := context.WithCancel(ctx)
	defer cancelRead()
	for hasRead, waitForPage := false, f.startRead(readContext, c, f.cursor.Position); ; {
		page, err := waitForPage()
		switch {
		case f.follow && ctx.Err() != nil:
			return nil
		case f.follow && mayBeOutage(err, hasRead):
			command.PrintErrf("Still trying: %v\n", err)
			_ = wait.ForDelay(ctx, feedRetryDelay) // The next read reports the end of ctx.
			waitForPage = f.startRead(readContext, c, f.cursor.Position)
			continue
		case err != nil:
			return err
		}
		if err := f.cursor.checkEntries(page.Entries); err != nil {
			return newUsageError(err)
		}
		isLast := page.IsCurrent && !f.follow
		if !isLast {
			waitForPage = f.startRead(readContext, c, page.NextCursor)
		}
		if err := deliverPage(page.Entries, page.NextCursor); err != nil {
			return err
		}
		f.cursor.Position, hasRead = page.NextCursor, true
		if err := f.cursor.saveCursor(); err != nil || isLast {
			return err
		}
	}
}

// prepareCursorFile checks the cursor against the chain, and creates a missing file, so that an unwritable path fails before any entry is printed.
func (f *feedReader) prepareCursorFile(command *cobra.Command, c *client.Client) error {
	ctx := command.Context()
	err := f.cursor.checkHeight(ctx, c)
	for ; f.follow && mayBeOutage(err, false) && ctx.Err() == nil; err = f.cursor.checkHeight(ctx, c) {
		command.PrintErrf("Still trying: %v\n", err)
		_ = wait.ForDelay(ctx, feedRetryDelay) // The next check reports the end of ctx.
	}
	if err != nil || f.cursor.savedPosition.Height != 0 {
		return err
	}
	if err := f.cursor.saveCursor(); err != nil {
		return newUsageError(fmt.Errorf("--cursor-file %s: %w", f.cursor.path, err))
	}
	return nil
}

// startRead reads the page at cursor in the background, so that it arrives while the previous one is delivered.
func (f *feedReader) startRead(ctx context.Context, c *client.Client, cursor types.Position) (waitForPage func() (*client.FeedPage, error)) {
	waitForPage = sync.OnceValues(func() (*client.FeedPage, error) {
		return c.ReadFeed(ctx, client.FeedRequest{Firm: f.firm, Cursor: cursor, Follow: f.follow, IncludesUnbooked: f.includesUnbooked})
	})
	go waitForPage() //nolint:errcheck // The caller gets the same results.
	return waitForPage
}

// openDestination returns a function whose success allows the cursor to advance to next.
func (f *feedReader) openDestination(command *cobra.Command) (func(entries []client.FeedEntry, next types.Position) error, error) {
	if f.consumerCommand != "" {
		return func(entries []client.FeedEntry, next types.Position) error {
			return f.runConsumer(command, entries, next)
		}, nil
	}
	output := command.OutOrStdout()
	if _, err := os.Stat(f.cursor.path); err == nil {
		if output, err = newResumingWriter(output, !f.isJSON); err != nil {
			return nil, fmt.Errorf("cannot read back the output file, which may hold entries after the cursor; nothing was printed: %w", err)
		}
	}
	writeEntries := f.newEntryWriter(output)
	return func(entries []client.FeedEntry, _ types.Position) error {
		if err := writeEntries(entries); err != nil || f.cursor.path == "" || len(entries) == 0 {
			return err
		}
		if err := syncOutput(command.OutOrStdout()); err != nil {
			return fmt.Errorf("sync standard output: %w", err)
		}
		return nil
	}, nil
}

// mayBeOutage reports whether err can end by itself. A node that returns with an old or empty disk lacks history, and
// even the client's key, until it has caught up. Before the first page, any other refusal is a mistake of the caller.
func mayBeOutage(err error, hasRead bool) bool {
	nodeError, isNodeError := errors.AsType[*client.NodeError](err)
	return errors.Is(err, client.ErrTimeout) || (hasRead && (isNodeError || errors.Is(err, client.ErrNoQuorum))) ||
		(isNodeError && nodeError.Code == zuvarov1.ErrorCode_ERROR_CODE_HISTORY_UNAVAILABLE)
}

// newEntryWriter returns a function that writes and flushes entries.
func (f *feedReader) newEntryWriter(output io.Writer) func([]client.FeedEntry) error {
	formatter := entryFormatter{hasDetails: f.hasDetails || f.includesUnbooked}
	if f.isJSON {
		writer := bufio.NewWriterSize(output, 256<<10)
		encoder := json.NewEncoder(writer)
		return func(entries []client.FeedEntry) error {
			for index := range entries {
				if err := encoder.Encode(formatter.newReport(&entries[index].Entry)); err != nil {
					return err
				}
			}
			return writer.Flush()
		}
	}
	writer := tablefile.NewWriter(output, formatter.listColumns()...)
	return func(entries []client.FeedEntry) error {
		for index := range entries {
			writer.WriteRow(formatter.formatCells(&entries[index].Entry)...)
		}
		return writer.Flush()
	}
}
