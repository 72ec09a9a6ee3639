package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/payment"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxListedFaults bounds the positions that a refusal names.
const maxListedFaults = 20

func newCycleCommand() *cobra.Command {
	var deadline deadlineFlag
	var layout *layoutFlags
	r := newActionRun("submit FILE --deadline TIME --reference TEXT", "Settle a clearing house's net positions all or none, and name who is short", cobra.ExactArgs(1),
		func(r *actionRun, arguments []string) (action.Action, error) {
			positions, err := r.readPositions(arguments[0], layout)
			if err != nil {
				return nil, fmt.Errorf("the file was refused, and nothing was sent:\n%w", err)
			}
			cycle := &action.PostCycle{Deadline: deadline.Time}
			for _, position := range positions {
				cycle.Positions = append(cycle.Positions, position.Position)
			}
			var totals []string
			debits, _ := tablefile.SumPositions(positions)
			for _, code := range slices.Sorted(maps.Keys(debits)) {
				totals = append(totals, debits[code].FormatSum()+" "+code)
			}
			r.description = fmt.Sprintf("post a cycle of %d positions that move %s", len(positions), strings.Join(totals, ", "))
			return cycle, nil
		})
	r.command.Long = `The file has the columns account, direction, amount and asset, and optionally firm, the expected owner.
direction is debit (or pay) or credit (or receive), and the positions sum to zero in each asset. Each debit of another
firm needs its mandate. A cycle reserves nothing, and settles in the first block in which no member is short.
The file must end with an empty line, unless --expect-rows gives the row count of its source.
A rerun with the same --reference pays nothing twice, and prints the present state.

` + postExitStatusHelp
	layout = addLayoutFlags(r.command)
	return newCommandGroup("cycle", "Settle clearing cycles", r.addPostFlags(&deadline),
		newInstructionListing("list", "Print the open cycles of the firm, and who is short", client.InstructionQuery{Kind: client.KindCycle}).command)
}

// readPositions also refuses an account that does not exist or has another owner or asset, none of which a rerun can find changed.
func (r *actionRun) readPositions(path string, layout *layoutFlags) ([]tablefile.PositionRow, error) {
	options, err := layout.buildOptions(r.layouts)
	if err != nil {
		return nil, err
	}
	options.Assets, options.FindFirm = r.assets, payment.NewFirms(r.command.Context(), r.client, false).FindFirm
	positions, err := tablefile.ReadFile(path, options, tablefile.ReadPositions)
	if err != nil {
		return nil, layout.addLayoutAdvice(err)
	}
	ids := make([]types.AccountID, len(positions))
	for index := range positions {
		ids[index] = positions[index].Account
	}
	accounts, err := r.client.LookUpAccounts(r.command.Context(), ids)
	if err != nil {
		return nil, &exitError{exitFailure, fmt.Errorf("look up the accounts: %w", err)}
	}
	var errs []error
	for _, position := range positions {
		var owners []string
		if position.Firm != nil {
			owners = append(owners, position.Firm.Name)
		}
		fault := payment.DescribeAccountFault(accounts, position.Account, position.Asset, owners...)
		if fault != "" && !accounts[position.Account].IsClosed && len(errs) < maxListedFaults {
			errs = append(errs, &tablefile.LineError{Line: position.Line, Cause: fmt.Errorf("account %d %s", position.Account, fault)})
		}
	}
	return positions, tablefile.AddPath(path, errors.Join(errs...))
}
