package node

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxArchiveScrubBytes in each pass is at most 64 GiB a day: a little more than the archive of 15,000 transfers a second grows by.
const maxArchiveScrubBytes = 16 << 30

// derivedSyncTimeout bounds the wait of pruning for the indexes.
const derivedSyncTimeout = 30 * time.Second

// openArchive attaches the configured archive, if any, to the store. It makes no request, so an outage
// of the archive never delays the node. Reads of the archive end with ctx.
func (n *node) openArchive(ctx context.Context) error {
	settings := &n.home.Config
	if settings.Archive.Location == "" {
		return nil
	}
	bucket, err := archive.OpenBucket(settings.Archive)
	if err != nil {
		return err
	}
	if !n.onlyPrunes {
		allocateReserveAtStart(settings, getStoreOptions(settings).GetAvailableBytes)
	}
	n.archiver = archive.NewArchiver(archive.ArchiverConfig{
		Source:     archive.Source{Bucket: bucket, Genesis: n.home.Genesis, Scheme: types.BLSScheme{}},
		FileSystem: vfs.OS{}, DataDirectory: settings.DataDirectory, HomeDirectory: n.home.Directory,
		Settings: settings.Archive, NodeName: settings.Name, Store: n.replica.Store, State: n.replica.State, LightClient: n.replica.LightClient,
		OpenAccountsFile: func() (*vfs.Reader, error) { return vfs.OpenReader(vfs.OS{}, settings.AccountsFile) },
		RequestConfirm:   n.replica.RequestConfirm, Logger: n.logger,
		ReportToWriter: n.reportToArchiveWriter, SyncDerivedData: n.syncDerivedData, IsSuspended: func() bool { return n.getOldProtocol() != 0 },
		FetchBlock: n.replica.Syncer.FetchBlock, FindBlockHash: n.replica.Syncer.FindBlockHash, OnForeignCommit: n.replica.Evidence.CompareCommit, IsDiskFull: n.onlyPrunes,
		Scrub: archive.ScrubSchedule{
			BytesPerSecond: settings.Storage.ScrubBytesPerSecond, MaxPassBytes: maxArchiveScrubBytes, StartDelay: scrubStartDelay, PassInterval: scrubPassInterval,
		},
	})
	n.archiveSource = n.archiver.Source // Its failed reads start a repair.
	n.replica.Syncer.SetArchiveReportHandler(n.handleArchiveReport)
	n.logger.Info("using an archive", "location", settings.Archive.Location,
		"is_writer", settings.Archive.IsWrittenBy(settings.Name), "retain_heights", settings.Archive.GetRetainHeights())
	n.replica.Store.SetArchive(n.archiver.NewReader(ctx))
	return nil
}

// syncDerivedData is archive.ArchiverConfig.SyncDerivedData. Without it, a power loss of all nodes would leave payments
// waiting for the archive.
func (n *node) syncDerivedData(ctx context.Context, lastHeight types.Height) (isSynced bool, err error) {
	// On a full disk nothing extends the tree, and peers or the archive supply its hashes afterwards.
	if height, err := n.replica.Syncer.SyncHistory(); err != nil || (height < lastHeight && !n.onlyPrunes) {
		return false, err
	}
	// A failed index must not keep pruning from freeing the disk that it needs. It has its own alarm.
	if n.index.GetFailure() != nil {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, derivedSyncTimeout)
	defer cancel()
	if err = n.index.SaveProgress(ctx); n.statements != nil {
		err = errors.Join(err, n.statements.FlushThrough(ctx, lastHeight))
	}
	return err == nil, err
}

// reportToArchiveWriter names a damaged object to the writer. A writer that is no validator has an unknown key and links only to validators,
// so the report then goes from a validator to its firm's followers, and from a follower to its firm's validators.
func (n *node) reportToArchiveWriter(encodedObject uint64) {
	for _, validator := range n.replica.State.GetView().Validators.GetValidators() {
		if validator.Name == n.home.Config.Archive.Writer {
			n.replica.Syncer.SendArchiveReport(validator.NodeKey, encodedObject)
			return
		}
	}
	for _, peer := range n.network.GetConnectedPeers() {
		if n.isValidatorKey(peer) != n.isValidatorKey(n.home.NodeKey.GetPublicKey()) && n.isOfOwnFirm(peer) {
			n.replica.Syncer.SendArchiveReport(peer, encodedObject)
		}
	}
}

// handleArchiveReport relays only from a follower of the firm through a validator, so a report cannot circulate.
func (n *node) handleArchiveReport(sender transport.PeerID, encodedObject uint64) {
	if settings := &n.home.Config; settings.Archive.IsWrittenBy(settings.Name) {
		n.archiver.HandleDamageReport(sender, encodedObject)
	} else if n.isValidatorKey(n.home.NodeKey.GetPublicKey()) && !n.isValidatorKey(sender) && n.isOfOwnFirm(sender) {
		n.reportToArchiveWriter(encodedObject)
	}
}

func (n *node) isValidatorKey(key transport.PeerID) bool {
	_, isValidator := n.replica.State.GetView().Validators.FindNodeKey(key)
	return isValidator
}

// isOfOwnFirm reports whether one firm runs this node and the validator or follower with key.
func (n *node) isOfOwnFirm(key transport.PeerID) bool {
	validators := n.replica.State.GetView().Validators
	listFirms := func(key transport.PeerID) []string {
		if index, isValidator := validators.FindNodeKey(key); isValidator {
			return []string{validators.GetValidator(index).Firm}
		}
		return strings.Split(n.getFollowerGroup(key), ",")
	}
	ownFirms := listFirms(n.home.NodeKey.GetPublicKey())
	return slices.ContainsFunc(listFirms(key), func(firm string) bool { return firm != "" && slices.Contains(ownFirms, firm) })
}

// runArchiver returns when ctx ends, or at once without an archive.
func (n *node) runArchiver(ctx context.Context) {
	if n.archiver != nil {
		n.archiver.Run(ctx)
	}
}
