package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
)

const (
	// damageFileName is the file in the data directory that lists the segments with a problem. Without it, a restarted node
	// would count them as held until the scrub reaches them.
	damageFileName = "archive-damage"
	// damageLineFormat has the version, and the first and last height of a segment.
	damageLineFormat = "1 %d %d\n"
)

func (a *Archiver) getDamagePath() string { return filepath.Join(a.DataDirectory, damageFileName) }

// loadProblems skips what it cannot read, which the scrub finds again.
func (a *Archiver) loadProblems() {
	data, err := vfs.ReadFile(a.FileSystem, a.getDamagePath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.Logger.Warn("cannot read the list of damaged archive segments", "error", err)
	}
	a.savedProblems = string(data)
	for line := range strings.Lines(a.savedProblems) {
		var segment store.Range
		if _, err := fmt.Sscanf(line, damageLineFormat, &segment.First, &segment.Last); err == nil && segment.First > 0 && segment.First <= segment.Last {
			a.problems.setProblem(segment, errSuspectedDamage)
		}
	}
}

// saveProblems writes the file if the problems have changed. A failure must not stop a repair, and the next call tries again.
func (a *Archiver) saveProblems() {
	content := a.problems.encodeSegments()
	if content == a.savedProblems {
		return
	}
	if err := vfs.WriteFileAtomically(a.FileSystem, a.getDamagePath(), []byte(content)); err != nil {
		a.Logger.Warn("cannot write the list of damaged archive segments", "error", err)
		return
	}
	a.savedProblems = content
}

func (p *segmentProblems) encodeSegments() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var lines []string
	for segment := range p.causes {
		lines = append(lines, fmt.Sprintf(damageLineFormat, segment.First, segment.Last))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}
