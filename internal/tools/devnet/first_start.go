package devnet

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
)

// prepareFirstStart lets a new validator sign. With several hosts, Init may be running on a replaced machine, where the
// seed gives keys that have signed. So the node creates its signer record itself, once it knows that the chain is new.
func (f *founding) prepareFirstStart(dataDirectory string) error {
	if slices.ContainsFunc(f.nodes, func(member Node) bool { return member.Host != f.nodes[0].Host }) {
		return replica.MarkKeyAsDerived(vfs.OS{}, dataDirectory)
	}
	return node.CreateSignerRecord(dataDirectory)
}
