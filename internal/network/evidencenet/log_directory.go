package evidencenet

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/records"
)

const logSuffix = ".segment"

// logDirectory holds logs, each in a file NAME-LOGID.segment. As in the block log, the ID is in the file's
// name, where damage to the content cannot reach it.
type logDirectory struct {
	*environment
	path   string
	logIDs map[string]uint64
}

func openLogDirectory(shared *environment, path string) (*logDirectory, error) {
	if err := shared.config.FS.CreateDirectory(path); err != nil {
		return nil, err
	}
	fileNames, err := shared.config.FS.ListDirectory(path)
	if err != nil {
		return nil, err
	}
	directory := &logDirectory{environment: shared, path: path, logIDs: map[string]uint64{}}
	for _, fileName := range fileNames {
		stem, isLog := strings.CutSuffix(fileName, logSuffix)
		if !isLog {
			continue
		}
		name, idText, _ := strings.Cut(stem, "-")
		logID, err := strconv.ParseUint(idText, 16, 64)
		if _, isRepeated := directory.logIDs[name]; err != nil || isRepeated {
			return nil, fmt.Errorf("%s is not the only file NAME-LOGID%s of log %q in %s", fileName, logSuffix, name, path)
		}
		directory.logIDs[name] = logID
	}
	return directory, nil
}

func (d *logDirectory) getPath(name string, logID uint64) string {
	return filepath.Join(d.path, fmt.Sprintf("%s-%016x%s", name, logID, logSuffix))
}

// openLog visits the records of the log with name, and then those that only its file of the earlier format has.
// A record that visitor cannot decode counts as damage, so that it never stops a start.
func (d *logDirectory) openLog(name string, visitor recordVisitor) (*recordLog, error) {
	if _, exists := d.logIDs[name]; !exists {
		d.logIDs[name] = d.config.LogID
	}
	log := &recordLog{directory: d, name: name, framing: records.Framing{LogID: d.logIDs[name]}}
	decodeRecord := visitor.visitRecord
	visitor.visitRecord = func(at recordLocation, payload []byte) error {
		if decodeRecord(at, payload) != nil {
			log.handleDamage(log.getPath(), at.offset, visitor)
		}
		return nil
	}
	legacyContent, err := vfs.ReadFile(d.config.FS, log.getLegacyPath())
	if errors.Is(err, fs.ErrNotExist) {
		err = log.recoverFile(visitor)
	} else if err == nil {
		err = log.migrate(legacyContent, visitor)
	}
	if err != nil && log.file != nil {
		err = errors.Join(err, log.file.Close())
	}
	if err != nil {
		return nil, err
	}
	return log, nil
}

// removeBelow removes the files, of either format, of the logs whose names sort before firstName.
func (d *logDirectory) removeBelow(firstName string) error {
	maps.DeleteFunc(d.logIDs, func(name string, _ uint64) bool { return name < firstName })
	fileNames, err := d.config.FS.ListDirectory(d.path)
	for _, fileName := range fileNames {
		if fileName < firstName {
			err = errors.Join(err, d.config.FS.Remove(filepath.Join(d.path, fileName)))
		}
	}
	return err
}
