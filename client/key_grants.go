package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrRevivesApproval means that a change of keys was not sent, because before protocol 5 it would make a revoked key's approval valid again.
var ErrRevivesApproval = errors.New("the restored key would revive an approval")

// checkKeyGrants returns ErrRevivesApproval unless change is a repeat, or restores no key that has approved an open instruction.
// A revoked key approves nothing, so no such approval can appear between the check and the change.
func (c *Client) checkKeyGrants(ctx context.Context, firm, reference string, change *action.SetKeys) error {
	canApprove := func(key types.FirmKey) bool { return key.Roles&(types.RoleSubmit|types.RoleApprove) != 0 }
	if c.genesis.Version >= uint8(types.Protocol5) || !slices.ContainsFunc(change.Keys, canApprove) {
		return nil
	}
	preview, err := c.PreviewAction(ctx, firm, "", change)
	if err != nil || preview.GetRevivedFirm() == "" {
		return err
	}
	if _, isDecided, err := c.FindActionResult(ctx, firm, reference, change); err != nil || isDecided {
		return err
	}
	return fmt.Errorf("%w: that of the open instruction %q of %s; cancel it first, wait for its deadline, or add a new key",
		ErrRevivesApproval, preview.GetRevivedReference(), preview.GetRevivedFirm())
}
