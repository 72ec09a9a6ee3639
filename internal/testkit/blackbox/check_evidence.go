package blackbox

import (
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxCommitDelayHeights is the promised distance from the height at which an offense is seen to its commit.
const maxCommitDelayHeights = 20

// checkEvidence compares the evidence in chain and in the nodes' lists with the offenses that were sent.
func (c *checker) checkEvidence(chain map[types.Height]StoredBlock, audits []*Audit) {
	sentHeights := collectSentHeights(audits)
	commitHeights := c.checkCommittedEvidence(chain, sentHeights)
	for offense, sentHeight := range sentHeights {
		commitHeight, isCommitted := commitHeights[offense]
		delay := int(commitHeight) - int(sentHeight)
		c.Counts["max_commit_delay_heights"] = max(c.Counts["max_commit_delay_heights"], delay)
		if !isCommitted {
			c.addViolation(OffenseCommitsOnce, "%+v was sent at height %d, and no audited block commits it", offense, sentHeight)
		} else if delay > maxCommitDelayHeights {
			c.addViolation(OffenseCommitsOnce, "%+v was sent at height %d, and committed %d heights later", offense, sentHeight, delay)
		}
	}
	c.Counts["sent_offenses"], c.Counts["committed_offenses"] = len(sentHeights), len(commitHeights)
	c.checkEvidenceLists(sentHeights)
}

// collectSentHeights returns the height at which each offense was first sent.
func collectSentHeights(audits []*Audit) map[Offense]types.Height {
	sentHeights := map[Offense]types.Height{}
	for _, audit := range audits {
		for _, disk := range audit.Disks {
			for _, sent := range disk.Offenses {
				if known, isKnown := sentHeights[sent.Offense]; !isKnown || sent.SentHeight < known {
					sentHeights[sent.Offense] = sent.SentHeight
				}
			}
		}
	}
	return sentHeights
}

// checkCommittedEvidence returns the height that commits each offense. An entry commits those of its offenses
// that no earlier entry has, and must have at least one.
func (c *checker) checkCommittedEvidence(chain map[types.Height]StoredBlock, sentHeights map[Offense]types.Height) map[Offense]types.Height {
	commitHeights := map[Offense]types.Height{}
	for _, height := range slices.Sorted(maps.Keys(chain)) {
		for _, offenses := range chain[height].Evidence {
			previousCount := len(commitHeights)
			for _, offense := range offenses {
				if _, isSent := sentHeights[offense]; !isSent {
					c.addViolation(NoFalseAccusation, "block %d proves %+v, which no faulty validator declared", height, offense)
				}
				if _, isCommitted := commitHeights[offense]; !isCommitted {
					commitHeights[offense] = height
				}
			}
			if len(commitHeights) == previousCount {
				c.addViolation(OffenseCommitsOnce, "block %d commits %+v again", height, offenses)
			}
		}
	}
	return commitHeights
}

func (c *checker) checkEvidenceLists(sentHeights map[Offense]types.Height) {
	names := map[string]bool{}
	for _, list := range c.record.EvidenceLists {
		names[list.Validator] = true
		for _, offense := range list.Offenses {
			if _, isSent := sentHeights[offense]; !isSent {
				c.addViolation(NoFalseAccusation, "%s lists %+v, which no faulty validator declared", list.Validator, offense)
			}
		}
	}
	if c.Counts["evidence_lists"] = len(names); !c.isQuorum(c.sumPower(names)) {
		c.addViolation(CompleteRecord, "%d validators listed their evidence, expected a quorum", len(names))
	}
}
