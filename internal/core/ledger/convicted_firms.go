package ledger

import "slices"

// ListConvictedFirms returns the names of the firms with a validator whose conviction the directory remembers.
func (d *Directory) ListConvictedFirms() (firms []string) {
	for index := range d.Tenures {
		if tenure := &d.Tenures[index]; tenure.IsConvicted && !slices.Contains(firms, tenure.Firm) {
			firms = append(firms, tenure.Firm)
		}
	}
	return firms
}
