package cli

import (
	"fmt"

	"github.com/spf13/pflag"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func registerBICFlag(flags *pflag.FlagSet, bics *map[string]string) {
	flags.Func("bic", "give a firm a BIC, as `FIRM=BIC` (repeatable)", func(text string) error {
		firm, bic, err := splitAssignment(text, "FIRM=BIC")
		if err != nil {
			return err
		}
		if *bics == nil {
			*bics = map[string]string{}
		}
		if (*bics)[firm] != "" {
			return fmt.Errorf("firm %q has two BICs", firm)
		}
		(*bics)[firm], err = types.ParseBIC(bic)
		return err
	})
}

func registerDefaultAccountFlag(flags *pflag.FlagSet, ids *[]types.AccountID) {
	flags.Func("default-account", "make the opening account with this `ID` its firm's default in its asset (repeatable)", func(text string) error {
		id, err := parseAccountID(text)
		*ids = append(*ids, id)
		return err
	})
}
