package founding

import (
	"context"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/keyfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/signermark"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// archiveHeightTimeout bounds the wait for an archive that the export may not need.
const archiveHeightTimeout = 30 * time.Second

// CheckLostBlocks fails if the signer mark, a witness or the archive of homeDirectory shows a committed height above the node's last.
// It passes if an export of height leaves out the blocks of fork anyway. Each source that it cannot read gives a note.
func (n *StoppedNode) CheckLostBlocks(ctx context.Context, homeDirectory string, height types.Height, fork *Fork) (notes []string, lostErr error) {
	tip, chainID := n.log.GetTip(), n.genesis.GetChainID()
	if fork != nil && fork.Height > height && fork.Height <= tip+1 {
		return nil, nil
	}
	highestHeight := tip
	addSource := func(description string, committedHeight types.Height, err error) {
		if err != nil {
			notes = append(notes, fmt.Sprintf("%s may show a height above %d, and cannot be read: %v", description, tip, err))
		} else if committedHeight > highestHeight {
			highestHeight = committedHeight
			lostErr = fmt.Errorf("%s shows that height %d was committed, and this node is at %d, so the successor lacks the payments and references of the later blocks",
				description, committedHeight, tip)
		}
	}
	if n.settings.ValidatorKeyFile != "" {
		mark, err := signermark.ReadMark(vfs.OS{}, n.settings.SignerMarkFile, chainID)
		var markedHeight types.Height
		if mark != nil {
			markedHeight = mark.Position.Height
		}
		addSource("the signer mark "+n.settings.SignerMarkFile, max(markedHeight, 1)-1, err)
		// A copy of a home for the export need not have its keys.
		if nodeKey, err := keyfile.ReadEd25519(n.settings.NodeKeyFile); err == nil {
			directories := (&config.Home{Directory: homeDirectory, Config: *n.settings}).ListWitnessDirectories()
			witnesses := signermark.OpenWitnesses(vfs.OS{}, directories, chainID, nodeKey.GetPublicKey())
			addSource("the witness "+witnesses.Path, max(witnesses.Height, 1)-1, nil)
		}
	}
	if n.settings.Archive.Location != "" {
		archivedHeight, err := n.readArchivedHeight(ctx)
		addSource("the archive "+n.settings.Archive.Location, archivedHeight, err)
	}
	return notes, lostErr
}

func (n *StoppedNode) readArchivedHeight(ctx context.Context) (types.Height, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveHeightTimeout)
	defer cancel()
	bucket, err := archive.OpenBucket(n.settings.Archive)
	if err != nil {
		return 0, err
	}
	return archive.ReadCommittedHeight(ctx, bucket, n.genesis.GetChainID())
}
