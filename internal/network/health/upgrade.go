package health

import (
	"fmt"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// These start a Report.Explanation in release 0.4.0 too, whose report has no other field for these states.
const (
	behindPrefix  = "This node is behind: "
	branchPrefix  = "The network is at height "
	stoppedPrefix = "The firms voted to stop the chain for an upgrade that this node lacks. "
)

const unmarkedLockAdvice = "This validator signs nothing, because release 0.4.0 has locked a block of protocol 3 at the stop for protocol 4. " +
	"It recovers by itself if the chain resumes. Otherwise all firms run 0.4.0 with that stop's name in completed_upgrades, " +
	"and vote again for a stop with a new name that starts with " + types.Protocol4Upgrade + "; see docs/runbooks.md."

// GetUpgradeAdvice tells the operator of a node that is in protocol, below the stop for types.Protocol4, what to do.
func GetUpgradeAdvice(protocol types.ProtocolVersion) string {
	const format = "This release neither votes nor admits batches in protocol %d. Unless the other nodes have upgraded, " +
		"run release 0.4.0 on this directory, and vote for --stop-for-upgrade protocol-%d=HEIGHT; see docs/runbooks.md."
	return fmt.Sprintf(format, protocol, max(protocol+1, types.Protocol3))
}

// IsBehind reports whether the node trails the network. One that has seen a fork says that it is on another branch instead.
func (r *Report) IsBehind() bool {
	return strings.HasPrefix(r.Explanation, behindPrefix) || strings.HasPrefix(r.Explanation, branchPrefix)
}

// IsStoppedForProtocol4 reports whether the node, which is of an earlier release, waits at a stop for types.Protocol4.
func (r *Report) IsStoppedForProtocol4() bool {
	return strings.HasPrefix(r.Explanation, stoppedPrefix) && strings.Contains(r.Explanation, `"`+types.Protocol4Upgrade)
}
