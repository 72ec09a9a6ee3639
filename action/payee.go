package action

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// SetBIC gives a firm a BIC that no other firm has, or removes its BIC if that is empty. It is a change of a proposal, because a
// firm that could choose its own BIC would receive the payments of one that has not registered yet. It needs protocol 4.
type SetBIC struct {
	Firm string `json:"firm"`
	// BIC is a result of types.ParseBIC.
	BIC string `json:"bic"`
}

func (c *SetBIC) visitChange(v *visitor) {
	v.visitName(&c.Firm)
	v.visitText(&c.BIC, func(text string) error {
		if parsed, _ := types.ParseBIC(text); parsed != text {
			return fmt.Errorf("bic %.40q must be empty, or a BIC of 11 upper-case letters and digits", text)
		}
		return nil
	})
}

func (c *SetBIC) String() string {
	if c.BIC == "" {
		return "remove the BIC of firm " + c.Firm
	}
	return fmt.Sprintf("give firm %s the BIC %s", c.Firm, c.BIC)
}

// SetDefaultAccount makes an account of the firm the one that payers credit in its asset if they know only the firm. Closing
// the account ends that.
type SetDefaultAccount struct {
	Account types.AccountID `json:"account,string"`
}

func (a *SetDefaultAccount) visitAction(v *visitor) { v.visitAccount(&a.Account) }

func (a *SetDefaultAccount) String() string {
	return fmt.Sprintf("make account %d the default for its asset", a.Account)
}
