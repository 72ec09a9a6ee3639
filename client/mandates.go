package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrRevivesCycle means that a mandate was not sent, because before protocol 5 it would also cover a cycle whose mandate has ended.
var ErrRevivesCycle = errors.New("the mandate would revive a stopped cycle")

func (c *Client) readMandates(ctx context.Context, firm string) (*zuvarov1.ListMandatesResponse, error) {
	return readAuthorizedState(ctx, c, firm, 0, func(ctx context.Context, n *node) (*zuvarov1.ListMandatesResponse, error) {
		return callAuthorized(ctx, c, n, n.Ledger.ListMandates, &zuvarov1.ListMandatesRequest{Firm: firm})
	})
}

// checkGrant returns ErrRevivesCycle unless grant is a repeat or a renewal, or no open cycle of its house debits its account.
// No cycle opens without a mandate, so none can appear between the check and the grant.
func (c *Client) checkGrant(ctx context.Context, firm, reference string, grant *action.GrantMandate) error {
	if c.genesis.Version >= uint8(types.Protocol5) {
		return nil
	}
	granted, err := c.readMandates(ctx, firm)
	if err != nil || granted.GetExcludesOpenCycles() {
		return err
	}
	for cycle, err := range c.ListInstructions(ctx, InstructionQuery{Firm: firm, Kind: KindCycle}) {
		if err != nil {
			return err
		}
		isCovered := slices.ContainsFunc(granted.GetMandates(), func(mandate *zuvarov1.Mandate) bool {
			return mandate.GetHouse() == cycle.Firm && types.AccountID(mandate.GetAccount()) == grant.Account
		})
		if isCovered || cycle.Firm == firm || !slices.ContainsFunc(cycle.Legs, func(leg Leg) bool { return leg.DebitFirm == firm && leg.Debit == grant.Account }) {
			continue
		}
		firms, err := c.ListFirms(ctx)
		if err != nil {
			return err
		}
		if int(grant.House) >= len(firms) || firms[grant.House].Name != cycle.Firm {
			continue
		}
		if _, isDecided, err := c.FindActionResult(ctx, firm, reference, grant); err != nil || isDecided {
			return err
		}
		return fmt.Errorf("%w: %q of %s, which debits account %d; have %s cancel it first, or wait for its deadline", ErrRevivesCycle, cycle.Reference, cycle.Firm, grant.Account, cycle.Firm)
	}
	return nil
}
