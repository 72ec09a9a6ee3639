package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FindTradeReference returns the types.GetTradeReference of the ended side that the firm with firmName has posted with reference.
// If that side is superseded, only the trade reference has the status of the affirmed trade, and can cancel it.
func (c *Client) FindTradeReference(ctx context.Context, firmName, reference string) (string, error) {
	legs, err := c.GetLegs(ctx, firmName, reference)
	if err != nil {
		return "", fmt.Errorf("get the legs of reference %q: %w", reference, err)
	}
	var tradeID string
	var accountIDs []types.AccountID
	for index := range legs {
		transfer := &legs[index].GetOutcome().Transfer
		tradeID, accountIDs = transfer.Options.GetFields().TradeID, append(accountIDs, transfer.Debit, transfer.Credit)
	}
	if tradeID == "" {
		return "", fmt.Errorf("reference %q has no ended legs with a trade id", reference)
	}
	accounts, err := c.LookUpAccounts(ctx, accountIDs)
	if err != nil {
		return "", fmt.Errorf("look up the accounts of trade %q: %w", tradeID, err)
	}
	firms, err := c.ListFirms(ctx)
	if err != nil {
		return "", fmt.Errorf("look up the counterparty of trade %q: %w", tradeID, err)
	}
	for _, account := range accounts { // The accounts of a trade belong to exactly two firms.
		if index := slices.IndexFunc(firms, func(firm Firm) bool { return firm.Name == account.Firm }); index >= 0 && account.Firm != firmName {
			return types.GetTradeReference(firms[index].ID, tradeID), nil
		}
	}
	return "", fmt.Errorf("the readable legs of trade %q have no account of a counterparty", tradeID)
}
