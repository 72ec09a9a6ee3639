package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func newGovernanceStatusCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{Use: "status", Short: "Print the firms, bonds, keys, validators, assets and parameters", Args: cobra.NoArgs}
	flags := addClientFlags(command, defaultReadTimeout)
	command.Flags().BoolVar(&isJSON, "json", false, "print the state as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, _, err := flags.openClient()
		if err != nil {
			return err
		}
		defer c.Close()
		response, err := c.GetConsortium(command.Context())
		if err != nil {
			return err
		}
		if isJSON {
			return printMessageJSON(command, response)
		}
		fmt.Fprintf(command.OutOrStdout(), "Height %d or later\n\n", response.GetHeight())
		printConsortium(command.OutOrStdout(), response.GetConsortium())
		return nil
	}
	return command
}

// printMessageJSON prints an API message as the JSON API returns it.
func printMessageJSON(command *cobra.Command, message proto.Message) error {
	data, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	return printJSON(command, json.RawMessage(data))
}

func printConsortium(output io.Writer, consortium *zuvarov1.Consortium) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintf(table, "FIRM\tID\tSTATUS\tCURRENT POWER\tBOND (%s)\tREQUIRED\tBOND STATE\n", consortium.GetBondAsset())
	for _, firm := range consortium.GetFirms() {
		fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%s\t%s\t%s\n", firm.GetName(), firm.GetId(), firm.GetStatus(), firm.GetPower(),
			firm.GetBond(), firm.GetRequiredBond(), describeBondState(firm))
	}
	fmt.Fprintln(table, "\nVALIDATOR\tFIRM\tPOWER\tADDRESS\tCONSENSUS KEY\tSTATE")
	for index, validator := range slices.Concat(consortium.GetRoster(), consortium.GetLeavingValidators()) {
		state := "waiting"
		if validator.GetIsConvicted() {
			state = "convicted"
		} else if index >= len(consortium.GetRoster()) {
			state = "leaving"
		} else if validator.GetIsInCurrentSet() {
			state = "current"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%.16s\t%s\n", validator.GetName(), validator.GetFirm(), validator.GetPower(),
			validator.GetAddress(), validator.GetPublicKey(), state)
	}
	fmt.Fprintln(table, "\nKEY\tOWNER\tROLES")
	for _, firm := range consortium.GetFirms() {
		for _, key := range slices.Sorted(maps.Keys(firm.GetKeys())) {
			fmt.Fprintf(table, "%s\t%s\t%s\n", key, firm.GetName(), firm.GetKeys()[key])
		}
	}
	for _, key := range consortium.GetAuditorKeys() {
		fmt.Fprintf(table, "%s\t-\tauditor\n", key)
	}
	fmt.Fprintln(table, "\nASSET\tDECIMALS\tISSUER\tSUPPLY")
	for _, asset := range consortium.GetAssets() {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", asset.GetCode(), asset.GetDecimals(), asset.GetIssuer(), cmp.Or(asset.GetSupply(), "-"))
	}
	fmt.Fprintln(table, "\nSETTING\tVALUE")
	for _, name := range slices.Sorted(maps.Keys(consortium.GetParameters())) {
		fmt.Fprintf(table, "%s\t%d\n", name, consortium.GetParameters()[name])
	}
	for _, firm := range consortium.GetFirms() {
		for _, code := range slices.Sorted(maps.Keys(firm.GetApprovalThresholds())) {
			scope := "a row"
			if slices.Contains(firm.GetDailyThresholdAssets(), code) {
				scope = "a day"
			}
			fmt.Fprintf(table, "approval threshold of %s\t%s %s %s\n", firm.GetName(), firm.GetApprovalThresholds()[code], code, scope)
		}
	}
	if height := consortium.GetStopHeight(); height != 0 {
		fmt.Fprintf(table, "stop for upgrade %s\tbefore height %d\n", consortium.GetStopUpgrade(), height)
	}
}

func describeBondState(firm *zuvarov1.Member) string {
	switch {
	case firm.GetIsBondFrozen() && firm.GetOffenseCount() > 1:
		return fmt.Sprintf("frozen, offense count %d", firm.GetOffenseCount())
	case firm.GetIsBondFrozen():
		return "frozen"
	case firm.GetLockingHeight() != 0:
		return fmt.Sprintf("locked until evidence of height %d expires", firm.GetLockingHeight()+1)
	}
	return "free above the required amount"
}
