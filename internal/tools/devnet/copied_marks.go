package devnet

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/signermark"
)

// adoptCopiedMark lets the stopped validator of homeDirectory vote if the whole devnet has been copied or moved since it last
// signed: the copy is a cluster of its own. A home that is restored inside the devnet stays a restored home.
func (d *Devnet) adoptCopiedMark(homeDirectory string) error {
	path := filepath.Join(homeDirectory, config.NewDefault().SignerMarkFile)
	if _, err := os.Stat(path); err != nil {
		return nil //nolint:nilerr // The node handles a missing or unreadable mark.
	}
	origin, err := signermark.ReadOrigin(vfs.OS{}, filepath.Join(d.Directory, manifestFileName))
	if err != nil {
		return err
	}
	file, mark, err := signermark.Open(vfs.OS{}, path, d.Genesis.GetChainID())
	if err != nil {
		return nil //nolint:nilerr // The node reports it.
	}
	if file.IsCopy() && origin.BirthTime.After(mark.ParentTime.ToTime()) {
		err = file.Write(*mark)
	}
	return errors.Join(err, file.Close())
}
