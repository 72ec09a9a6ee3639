package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	cursorFormat     = "zuvaro/feed-cursor/v1"
	cursorLockSuffix = ".lock"
)

// feedCursor is the position of a feed, with the file that keeps it.
type feedCursor struct {
	positionFlag
	// flagText is the value of --cursor, and path that of --cursor-file. Either may be empty.
	flagText, path string
	// chainPrefix precedes the position in a cursor that is printed, and filePrefix in the file.
	chainPrefix, filePrefix string
	// savedPosition is the position in the file.
	savedPosition types.Position
}

func (c *feedCursor) formatCursor(position types.Position) string {
	return c.chainPrefix + (&positionFlag{position}).String()
}

// loadCursor starts at --cursor, or else at the position in the file. The cursor of another firm, or of the chain's predecessor, would skip entries.
func (c *feedCursor) loadCursor(genesis *types.Genesis, firm string) error {
	c.chainPrefix, c.filePrefix = genesis.GetPositionPrefix(), fmt.Sprintf("%s %s %s ", cursorFormat, genesis.GetChainID(), firm)
	if c.flagText != "" {
		position, hasPrefix := strings.CutPrefix(c.flagText, c.chainPrefix)
		if !hasPrefix {
			return fmt.Errorf("--cursor %.40q is of another chain, expected %sHEIGHT:INDEX; on a successor chain, start without --cursor", c.flagText, c.chainPrefix)
		}
		if err := c.Set(position); err != nil {
			return fmt.Errorf("--cursor: %w", err)
		}
	}
	if err := c.readFile(); err != nil {
		return fmt.Errorf("--cursor-file %s: %w", c.path, err)
	}
	return nil
}

// readFile reads a file of the form "FORMAT CHAIN_ID FIRM HEIGHT:INDEX".
func (c *feedCursor) readFile() error {
	if c.path == "" {
		return nil
	}
	text, err := os.ReadFile(c.path)
	if errors.Is(err, os.ErrNotExist) {
		c.Height = max(c.Height, 1)
		return nil
	}
	if err != nil {
		return err
	}
	position, hasPrefix := strings.CutPrefix(strings.TrimSpace(string(text)), c.filePrefix)
	if !hasPrefix {
		return fmt.Errorf("it is for another chain or firm: it has %.180q, expected the prefix %q", text, c.filePrefix)
	}
	var saved positionFlag
	err = saved.Set(position)
	if c.savedPosition = saved.Position; c.flagText == "" {
		c.Position = saved.Position
	}
	return err
}

// checkHeight refuses a --cursor that would move the file beyond the chain, after which every run would skip entries.
func (c *feedCursor) checkHeight(ctx context.Context, reader *client.Client) error {
	if c.path == "" || c.Height <= max(c.savedPosition.Height, 1) {
		return nil
	}
	latest, err := reader.GetCommitProof(ctx, 0)
	if err == nil && c.Height > latest.GetHeight()+1 {
		err = newUsageError(fmt.Errorf("--cursor %s is above the chain's height %d, so --cursor-file is unchanged", c.flagText, latest.GetHeight()))
	}
	return err
}

// checkEntries refuses entries that --cursor asks for, but that the file records as delivered. Either can be stale. A
// consumer's cursor also trails the file after pages without entries, which is no contradiction.
func (c *feedCursor) checkEntries(entries []client.FeedEntry) error {
	if len(entries) == 0 || entries[0].Position.Compare(c.savedPosition) >= 0 {
		return nil
	}
	return fmt.Errorf("--cursor %s precedes entries that --cursor-file %s records as delivered, up to %s; omit --cursor to continue from the file, or delete the file to deliver them again",
		c.flagText, c.path, c.formatCursor(c.savedPosition))
}

// saveCursor never moves the file back.
func (c *feedCursor) saveCursor() error {
	if c.path == "" || c.Compare(c.savedPosition) < 0 {
		return nil
	}
	c.savedPosition = c.Position
	return vfs.WriteFileAtomically(vfs.OS{}, c.path, []byte(c.filePrefix+c.String()+"\n"))
}
