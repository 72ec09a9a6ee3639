package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newTransferCancelCommand() *cobra.Command {
	return newActionCommand("cancel REFERENCE", "End a transfer or group that waits for funds, or an open post", cobra.ExactArgs(1),
		func(r *actionRun, arguments []string) (action.Action, error) {
			// Without an answer the reference counts as a transfer's, and the ledger refuses it if it is not.
			response, _ := r.client.ListGroups(r.command.Context(), &zuvarov1.ListGroupsRequest{IncludeEnded: true, Reference: arguments[0]})
			for _, group := range response.GetGroups() {
				if group.GetPoster() == r.key.Firm && group.GetReference() == arguments[0] {
					withdrawal := new(action.WithdrawGroup)
					return withdrawal, withdrawal.Group.UnmarshalText([]byte(group.GetId()))
				}
			}
			return &action.CancelWaiting{Reference: arguments[0]}, nil
		})
}

// waitingReport is a row in the output of transfer waiting.
type waitingReport struct {
	Firm      string          `json:"firm"`
	Reference string          `json:"reference"`
	Debit     types.AccountID `json:"debit_account,string"`
	Credit    types.AccountID `json:"credit_account,string"`
	Amount    string          `json:"amount"`
	Asset     string          `json:"asset"`
	Deadline  string          `json:"deadline"`
	// WaitsFor is "funds" or, in a posted group, the firms whose instruction or approval is missing.
	WaitsFor    string `json:"waits_for"`
	PostedGroup string `json:"posted_group"`
}

func newTransferWaitingCommand() *cobra.Command {
	return newFirmListCommand("waiting", "Print a firm's transfers that wait for funds, oldest first, and its open posts, as CSV", listWaitingRows,
		[]string{"firm", "reference", "debit_account", "credit_account", "amount", "asset", "deadline", "waits_for", "posted_group"},
		func(writer *tablefile.Writer, r *waitingReport) {
			writer.WriteRow(r.Firm, r.Reference, fmt.Sprint(r.Debit), fmt.Sprint(r.Credit), r.Amount, r.Asset, r.Deadline, r.WaitsFor, r.PostedGroup)
		})
}

// listWaitingRows leaves out the rows of a co-signed group that another firm has signed.
func listWaitingRows(command *cobra.Command, c *client.Client, firm string) (reports []waitingReport, err error) {
	entries, err := c.ListWaiting(command.Context(), firm)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		for _, row := range entry.Rows {
			if transfer := &row.Transfer; row.Firm == firm {
				reports = append(reports, waitingReport{
					Firm: firm, Reference: transfer.Reference, Debit: transfer.Debit, Credit: transfer.Credit, Asset: transfer.Asset.GetCode(),
					Amount: transfer.Asset.FormatAmount(transfer.Amount), Deadline: row.Deadline.Format(time.RFC3339), WaitsFor: "funds",
				})
			}
		}
	}
	response, err := c.ListGroups(command.Context(), new(zuvarov1.ListGroupsRequest))
	for _, group := range response.GetGroups() {
		for _, row := range group.GetRows() {
			if group.GetPoster() == firm {
				reports = append(reports, waitingReport{
					Firm: firm, Reference: group.GetReference(), Debit: types.AccountID(row.GetDebitAccount()), Credit: types.AccountID(row.GetCreditAccount()),
					Amount: row.GetAmount(), Asset: row.GetAsset(), Deadline: formatGroupDeadline(group),
					WaitsFor: cmp.Or(strings.Join(group.GetMissingFirms(), " "), "funds"), PostedGroup: group.GetId(),
				})
			}
		}
	}
	return reports, err
}
