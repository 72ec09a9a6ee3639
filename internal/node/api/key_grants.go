package api

import (
	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkKeyGrants refuses a change of keys that would revive an approval. Before types.Protocol5 execution must accept it,
// as release 0.5.0 does, and the state then keeps no trace of the revocation.
func (s *service) checkKeyGrants(batch *types.Batch) error {
	if batch.Kind != types.ActionBatch || s.State.GetView().Protocol >= types.Protocol5 {
		return nil
	}
	decoded, _ := action.Decode(batch.Action) // Execution gives a malformed one its status.
	if _, isKeyChange := decoded.(*action.SetKeys); !isKeyChange {
		return nil
	}
	preview, _ := s.State.PreviewAction(batch.Signers[0], batch.ActionReference, batch.Action)
	if preview.Revived == nil {
		return nil
	}
	return newError(codeInvalidRequest, "the restored key would revive an approval: that of the open instruction %q of %s; cancel it first, "+
		"wait for its deadline, or add a new key", preview.Revived.Reference, s.getFirmName(preview.Revived.Firm))
}
