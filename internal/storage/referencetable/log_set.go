package referencetable

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// chainTip is the last committed height that the tables know, with the digests after it.
type chainTip struct {
	height  types.Height
	digests ledger.ReferenceDigests
}

// isLegacy reports whether the committed height belongs to the legacy logs.
func (c *chainTip) isLegacy(height types.Height) bool {
	return c.digests.FirstHeight == 0 || height < c.digests.FirstHeight
}

// getLastHeight returns the last committed height of log.
func (c *chainTip) getLastHeight(log *firmLog) types.Height {
	if log.id.IsLegacy && c.digests.FirstHeight > 0 {
		return c.digests.FirstHeight - 1
	}
	return c.height
}

func (c *chainTip) isAtLegacyEnd(head cursor) bool { return head.height+1 == c.digests.FirstHeight }

// hasLegacyLog reports whether firm can have a use below the heights of the digests.
func (c *chainTip) hasLegacyLog(firm types.FirmID) bool {
	return (c.digests.FirstHeight == 0 && c.height > 0) || int(firm) < c.digests.LegacyFirmCount
}

// firmLogs are the logs of one firm. Each may be nil.
type firmLogs struct {
	isIndexed       bool
	current, legacy *firmLog
	// bridge has the legacy heights above those of the FormerIndex, while legacy is being built. It is not durable.
	bridge *firmLog
}

func (f firmLogs) list() []*firmLog {
	return slices.DeleteFunc([]*firmLog{f.current, f.bridge, f.legacy}, func(log *firmLog) bool { return log == nil })
}

// logSet is immutable.
type logSet struct {
	// scope is that under which the firms are indexed.
	scope *Scope
	// firms is indexed by types.FirmID.
	firms []firmLogs
	// active are those of all that belong to indexed firms, the own firm's first.
	all, active []*firmLog
}

func (s *logSet) getFirm(firm types.FirmID) firmLogs {
	if int(firm) >= len(s.firms) {
		return firmLogs{}
	}
	return s.firms[firm]
}

func newLogSet(scope *Scope, firms []firmLogs) *logSet {
	set := &logSet{scope: scope, firms: firms}
	for firm, logs := range firms {
		if set.all = append(set.all, logs.list()...); logs.isIndexed && scope.isOwnFirm(types.FirmID(firm)) {
			set.active = append(logs.list(), set.active...)
		} else if logs.isIndexed {
			set.active = append(set.active, logs.list()...)
		}
	}
	return set
}

func (t *Tables) getTip() *chainTip { return t.tip.Load() }

func (t *Tables) listLogs() []*firmLog { return t.logs.Load().all }

func (t *Tables) listActiveLogs() []*firmLog { return t.logs.Load().active }

// findLog returns the log with id, or nil.
func (t *Tables) findLog(id referencelog.ID) *firmLog {
	if id.IsLegacy {
		return t.logs.Load().getFirm(id.Firm).legacy
	}
	return t.logs.Load().getFirm(id.Firm).current
}

func (t *Tables) newLog(id referencelog.ID, baseHeight types.Height) *firmLog {
	log := &firmLog{id: id, files: t.files, name: id.String(), baseHeight: baseHeight}
	if log.head = log.getEmptyHead(); baseHeight > 0 {
		log.name += "-bridge"
	}
	return log
}

// setLogs installs the stored logs, which updateLogSet then selects from.
func (t *Tables) setLogs(logs []*firmLog) {
	var firms []firmLogs
	for _, log := range logs {
		for int(log.id.Firm) >= len(firms) {
			firms = append(firms, firmLogs{})
		}
		if log.id.IsLegacy {
			firms[log.id.Firm].legacy = log
		} else {
			firms[log.id.Firm].current = log
		}
	}
	t.logs.Store(newLogSet(nil, firms))
}

// updateLogSet gives each indexed firm the logs that it needs at tip.
func (t *Tables) updateLogSet(tip *chainTip) {
	previous, scope := t.logs.Load(), t.scope.Load()
	directory, _ := t.config.State.GetDirectory()
	firms := slices.Concat(previous.firms, make([]firmLogs, max(len(directory.Firms)-len(previous.firms), 0)))
	for index := range firms {
		firm, logs := types.FirmID(index), &firms[index]
		if scope != previous.scope || index >= len(previous.firms) {
			logs.isIndexed = t.isSelected(scope, firm, *logs)
		}
		if !logs.isIndexed {
			continue
		}
		if logs.current == nil && tip.digests.FirstHeight > 0 {
			logs.current = t.newLog(referencelog.ID{Firm: firm}, 0)
		}
		if logs.legacy == nil && tip.hasLegacyLog(firm) {
			logs.legacy = t.newLog(referencelog.ID{Firm: firm, IsLegacy: true}, 0)
		}
		t.updateBridge(logs, tip)
	}
	if scope != previous.scope || !slices.Equal(firms, previous.firms) {
		t.logs.Store(newLogSet(scope, firms))
	}
}
