package client

import (
	"context"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Firm is what a payer needs to know of a member.
type Firm struct {
	// ID identifies the firm in actions and in types.OptionalFields.
	ID   types.FirmID
	Name string
	// BIC is empty if the firm has none.
	BIC string
	// DefaultAccounts has, by asset code, the account for payments that name only the firm.
	DefaultAccounts map[string]types.AccountID
}

// ListFirms returns every firm that was ever admitted, at the index of its ID. The own firm or a quorum of others sent the answer.
func (c *Client) ListFirms(ctx context.Context) ([]Firm, error) {
	response, err := c.GetConsortium(ctx)
	if err != nil {
		return nil, err
	}
	return parseMessages(response.GetConsortium().GetFirms(), func(member *zuvarov1.Member) (Firm, error) {
		firm := Firm{ID: types.FirmID(member.GetId()), Name: member.GetName(), BIC: member.GetBic(), DefaultAccounts: map[string]types.AccountID{}}
		for code, account := range member.GetDefaultAccounts() {
			firm.DefaultAccounts[code] = types.AccountID(account)
		}
		return firm, nil
	})
}

// Mandate lets the cycles of House debit an account of Firm until Expiry.
type Mandate struct {
	Firm, House string
	Account     types.AccountID
	Asset       types.Asset
	// Used is the part of DailyCap that cycles have debited in the current day.
	DailyCap, Used types.Amount
	Expiry         time.Time
}

// ListMandates returns the mandates that firm has granted, and those that it holds as a clearing house.
func (c *Client) ListMandates(ctx context.Context, firm string) ([]Mandate, error) {
	response, err := c.readMandates(ctx, firm)
	if err != nil {
		return nil, err
	}
	return parseMessages(response.GetMandates(), func(message *zuvarov1.Mandate) (Mandate, error) {
		asset, err := parseAsset(message.GetAsset(), message.GetDecimals())
		return Mandate{
			Firm: message.GetFirm(), House: message.GetHouse(), Account: types.AccountID(message.GetAccount()), Asset: asset,
			DailyCap: types.Amount(message.GetDailyCapMinorUnits()), Used: types.Amount(message.GetUsedMinorUnits()), Expiry: types.Time(message.GetExpiryMs()).ToTime(),
		}, err
	})
}
