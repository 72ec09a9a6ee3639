package blackbox

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// clusterAudit combines the audits of one label.
type clusterAudit struct {
	label string
	// offset is when the last machine began its audit. No audited validator ran between its stop and offset.
	offset time.Duration
	disks  map[string]Disk
}

func (c *checker) groupAudits(audits []*Audit) []*clusterAudit {
	groups := map[string]*clusterAudit{}
	for _, audit := range audits {
		offset := audit.StartTime.Sub(c.record.StartTime)
		if groups[audit.Label] == nil {
			groups[audit.Label] = &clusterAudit{label: audit.Label, offset: offset, disks: map[string]Disk{}}
		}
		group := groups[audit.Label]
		group.offset = max(group.offset, offset)
		for _, disk := range audit.Disks {
			group.disks[disk.Validator] = disk
		}
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b *clusterAudit) int { return cmp.Compare(a.offset, b.offset) })
}

// checkDisks checks that all disks hold one chain, which is the acknowledged one, and that a quorum
// stores each acknowledged height. A validator without an audit stores nothing. It returns that chain.
func (c *checker) checkDisks(audits []*Audit) map[types.Height]StoredBlock {
	chain := map[types.Height]StoredBlock{}
	for _, audit := range c.groupAudits(audits) {
		storedPowers := map[types.Height]types.Power{}
		for name, disk := range audit.disks {
			for _, block := range disk.Blocks {
				first, isKnown := chain[block.Height]
				if !isKnown {
					chain[block.Height] = block
					c.checkStoredBlock(block)
				} else if !reflect.DeepEqual(first, block) {
					c.addViolation(OneOrder, "%s stores %+v, another disk %+v", name, block, first)
				}
				if acknowledged := c.heights[block.Height]; acknowledged != nil && acknowledged.nextContextHash == block.NextContextHash {
					storedPowers[block.Height] += c.powers[name]
				}
			}
		}
		c.checkDurability(audit, storedPowers)
	}
	return chain
}

func (c *checker) checkStoredBlock(block StoredBlock) {
	acknowledged := c.heights[block.Height]
	if acknowledged == nil {
		if len(c.executions) == 0 || block.Height < c.executions[0].Answers[0].Height || block.Height > c.progress[len(c.progress)-1].height {
			return // It may belong to another run.
		}
		acknowledged = &acknowledgedHeight{}
	}
	if acknowledged.nextContextHash != (types.Hash{}) && acknowledged.nextContextHash != block.NextContextHash {
		c.addViolation(OneOrder, "the stored block %d is not the acknowledged one", block.Height)
	}
	if block.ExecutedCount != acknowledged.executedCount+c.unseenCounts[block.Height] {
		c.addViolation(ExactlyOnce, "block %d executed %d rows, clients know of %d", block.Height, block.ExecutedCount, acknowledged.executedCount)
	}
}

func (c *checker) checkDurability(audit *clusterAudit, storedPowers map[types.Height]types.Power) {
	totalPower := c.genesis.Validators.GetTotalPower()
	summary := AuditSummary{Label: audit.label, DiskCount: len(audit.disks), MinPowerShare: 1}
	for _, height := range slices.Sorted(maps.Keys(c.heights)) {
		if height > c.progress.getHeightBefore(audit.offset) {
			break
		}
		power := storedPowers[height]
		summary.HeightCount++
		summary.MinPowerShare = min(summary.MinPowerShare, float64(power)/float64(totalPower))
		if !c.isQuorum(power) {
			c.addViolation(Durability, "audit %q finds the acknowledged height %d on %d of %d power", audit.label, height, power, totalPower)
		}
	}
	c.Audits = append(c.Audits, summary)
}

// checkOutages checks that nothing was both first sent and acknowledged within one outage.
func (c *checker) checkOutages() {
	for _, outage := range c.record.Outages {
		for number, history := range c.references {
			if history.firstStart < outage.Start || history.firstStart > outage.End {
				continue
			}
			if c.Counts["rows_sent_without_quorum"]++; history.execution != nil && history.execution.End < outage.End {
				c.addViolation(QuorumRequired, "reference %d was sent at %v and acknowledged at %v, within the outage %+v",
					number, history.firstStart, history.execution.End, outage)
			}
		}
	}
}
