package simulator

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// offenseAudit holds the height at which each offense was committed.
type offenseAudit struct {
	commitHeights map[types.Offense]types.Height
}

func newOffenseAudit() offenseAudit {
	return offenseAudit{commitHeights: map[types.Offense]types.Height{}}
}

// checkAccusation is the promise that evidence names only faulty validators, and that a fork is
// reported only if one is possible.
func (c *cluster) checkAccusation(accuser *node, offense types.Offense) {
	if evidence.IsForkReport(offense) {
		if !c.canFork() {
			c.fail("%v reported a fork of class %s at height %d with under a third faulty", accuser, offense.Class, offense.Height)
		}
	} else if !slices.ContainsFunc(c.faultyKeys.getKeys(), func(key modelscheme.Key) bool { return key.GetPublicKey() == offense.Validator }) {
		c.fail("%v named the honest key %x for %s at height %d", accuser, offense.Validator[:8], offense.Class, offense.Height)
	}
}

// checkOffenses checks the offenses of a committed block: each is real, and is committed once.
func (c *cluster) checkOffenses(observer *node, result *chain.Result) {
	height := result.Block.GetHeight()
	for index, offense := range result.Offenses {
		c.checkAccusation(observer, offense)
		earlierHeight, isCommitted := c.offenses.commitHeights[offense]
		if (isCommitted && earlierHeight != height && !c.canFork()) || slices.Contains(result.Offenses[:index], offense) {
			c.fail("%s of height %d was committed at heights %d and %d", offense.Class, offense.Height, earlierHeight, height)
		}
		if !isCommitted {
			c.offenses.commitHeights[offense] = height
			c.counts["committed offense"]++
		}
	}
}

func (c *cluster) listPendingOffenses() []types.Offense     { return nil }
func (c *cluster) checkOffensesCommit([]types.Offense) bool { return true }
func (c *cluster) checkForkAccountability()                 {}
