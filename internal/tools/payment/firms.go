package payment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrNoFirmList means that a name was not resolved because no node sent the list of firms. That is no fault of the name.
var ErrNoFirmList = errors.New("no node sent the list of firms")

// Firms resolves the names and BICs of firms. It reads the ledger's list at the first call.
type Firms struct {
	listFirms func() ([]client.Firm, error)
	// found has the result of FindFirm for each text, because a file repeats a few texts in every row.
	found     map[string]*client.Firm
	isOffline bool
}

// NewFirms returns the firms of the ledger or, if isOffline, those of its genesis.
func NewFirms(ctx context.Context, c *client.Client, isOffline bool) *Firms {
	return &Firms{isOffline: isOffline, found: map[string]*client.Firm{}, listFirms: sync.OnceValues(func() (firms []client.Firm, err error) {
		if !isOffline {
			if firms, err = c.ListFirms(ctx); err != nil {
				err = fmt.Errorf("%w: %w", ErrNoFirmList, err)
			}
			return firms, err
		}
		for index, firm := range c.GetGenesis().Firms {
			firms = append(firms, client.Firm{ID: types.FirmID(index), Name: firm.Name})
		}
		return firms, nil
	})}
}

// FindFirm returns the only firm whose name, in any letter case, or BIC is text.
func (f *Firms) FindFirm(text string) (*client.Firm, error) {
	if firm := f.found[text]; firm != nil {
		return firm, nil
	}
	firms, err := f.listFirms()
	if err != nil {
		return nil, err
	}
	bic, _ := types.ParseBIC(text)
	matches := slices.DeleteFunc(slices.Clone(firms), func(firm client.Firm) bool {
		return !strings.EqualFold(firm.Name, text) && (bic == "" || firm.BIC != bic)
	})
	if len(matches) > 1 {
		return nil, fmt.Errorf("is ambiguous: it fits the firms %s and %s", matches[0].Name, matches[1].Name)
	}
	if len(matches) == 0 && f.isOffline {
		return nil, fmt.Errorf("is no name in the genesis, and %w", ErrNoFirmList)
	}
	if len(matches) == 0 {
		return nil, fmt.Errorf("is neither the name nor the BIC of one of the %d known firms; see zuvaro firm list", len(firms))
	}
	f.found[strings.Clone(text)] = &matches[0]
	return &matches[0], nil
}

// getName returns the name of a firm that FindFirm has returned.
func (f *Firms) getName(id types.FirmID) string {
	firms, _ := f.listFirms()
	return firms[id].Name
}
