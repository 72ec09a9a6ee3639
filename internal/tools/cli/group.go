package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// groupNotes explains, by status, the accepted group actions that are no payment.
var groupNotes = map[string]string{
	types.StatusPending.String():   "posting moved no money; transfer get with this reference shows the rows once the group has ended",
	types.StatusApproved.String():  "this approval moved no money, because another was still missing; see group list",
	types.StatusWithdrawn.String(): "the group has ended, and moved no money",
	types.StatusApplied.String():   "this receipt does not show whether the group has ended; see group list --all",
}

func parseGroupID(text string) (id action.GroupID, err error) {
	if err := id.UnmarshalText([]byte(strings.ToLower(text))); err != nil {
		return id, fmt.Errorf("id %.80q: %w", text, err)
	}
	return id, nil
}

func newGroupActionCommand(use, summary string, build func(action.GroupID) action.Action) *cobra.Command {
	return newActionCommand(use, summary, cobra.ExactArgs(1), func(_ *actionRun, arguments []string) (action.Action, error) {
		id, err := parseGroupID(arguments[0])
		return build(id), err
	})
}

func newApproval(id action.GroupID) action.Action { return &action.ApproveGroup{Group: id} }

func newGroupCommand() *cobra.Command {
	return newCommandGroup("group", "Settle transfers of several firms atomically, once each has approved",
		newGroupPostCommand(), newGroupListCommand(),
		newGroupActionCommand("approve GROUP_ID", "Approve a pending group; the last approval settles it", newApproval),
		newGroupActionCommand("withdraw GROUP_ID", "End a pending group without settlement",
			func(id action.GroupID) action.Action { return &action.WithdrawGroup{Group: id} }),
	)
}

func newGroupPostCommand() *cobra.Command {
	var deadline deadlineFlag
	command := newActionCommand("post DEBIT:CREDIT:AMOUNT:ASSET... --deadline TIME --reference TEXT", "Post a group, and approve it for the firm",
		cobra.RangeArgs(1, types.MaxGroupTransfers), func(r *actionRun, arguments []string) (action.Action, error) {
			rows, err := r.parseGroupRows(arguments)
			if err == nil {
				err = restoreFirstTime(&deadline, r, func(first *action.PostGroup) types.Time { return first.Deadline })
			}
			return &action.PostGroup{Rows: rows, Deadline: deadline.Time}, err
		})
	command.Long = postExitStatusHelp
	command.Example = "  zuvaro group post 101:201:9950.00:USD 202:102:100:GILT30 --deadline 2030-01-31T16:00:00Z --reference trade-17 --config client.toml"
	command.Flags().Var(&deadline, "deadline", deadlineHelp)
	requireFlags(command, "deadline")
	return requireReference(command)
}

func (r *actionRun) parseGroupRows(texts []string) (rows []action.GroupRow, err error) {
	rows = make([]action.GroupRow, len(texts))
	for index, text := range texts {
		if rows[index], err = r.parseGroupRow(text); err != nil {
			return nil, fmt.Errorf("row %d: %w", index+1, err)
		}
	}
	return rows, nil
}

func (r *actionRun) parseGroupRow(text string) (action.GroupRow, error) {
	fields := strings.Split(text, ":")
	if len(fields) != 4 {
		return action.GroupRow{}, fmt.Errorf("%q is not of the form DEBIT:CREDIT:AMOUNT:ASSET", text)
	}
	debit, err := r.parseMovement(fields[2], fields[3], fields[0])
	if err != nil {
		return action.GroupRow{}, err
	}
	credit, err := parseAccountID(fields[1])
	return action.GroupRow{Debit: debit.Account, Credit: credit, Amount: debit.Amount, Asset: debit.Asset}, err
}

func newGroupListCommand() *cobra.Command {
	var includeEnded, isJSON bool
	command := &cobra.Command{Use: "list [GROUP_ID]", Short: "Print the pending groups that the firm is party to, or one group", Args: cobra.MaximumNArgs(1)}
	flags := addClientFlags(command, defaultReadTimeout)
	command.Flags().BoolVar(&includeEnded, "all", false, "include groups that have settled, been withdrawn or expired")
	command.Flags().BoolVar(&isJSON, "json", false, "print the groups as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		c, _, err := flags.openClient()
		if err != nil {
			return err
		}
		defer c.Close()
		id := strings.ToLower(strings.Join(arguments, ""))
		response, err := c.ListGroups(command.Context(), &zuvarov1.ListGroupsRequest{Id: id, IncludeEnded: includeEnded || id != ""})
		switch {
		case err != nil:
			return err
		case id != "" && len(response.GetGroups()) == 0:
			return fmt.Errorf("group %s is not posted, ended long ago, or is not this firm's to read", id)
		case isJSON:
			return printMessageJSON(command, response)
		}
		for _, group := range response.GetGroups() {
			printGroup(command, group)
		}
		fmt.Fprintf(command.OutOrStdout(), "Groups at height %d or later: %d\n", response.GetHeight(), len(response.GetGroups()))
		return nil
	}
	return command
}

func printGroup(command *cobra.Command, group *zuvarov1.PostedGroup) {
	state := group.GetState()
	if position := group.GetEndPosition(); position != nil {
		state += fmt.Sprintf(" at %d:%d", position.GetHeight(), position.GetIndex())
	} else if position := group.GetExpiryPosition(); position != nil {
		state += fmt.Sprintf(", first row at %d:%d", position.GetHeight(), position.GetIndex())
	} else if missing := group.GetMissingFirms(); len(missing) > 0 {
		state += ", waiting for " + strings.Join(missing, ", ")
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "Group %s: %s\n  posted by %s as %q, deadline %s\n", group.GetId(), state, group.GetPoster(), group.GetReference(),
		types.Time(group.GetDeadlineMs()).ToTime().Format(time.RFC3339))
	for _, row := range group.GetRows() {
		fmt.Fprintf(output, "  %s %s from account %d to account %d\n", row.GetAmount(), row.GetAsset(), row.GetDebitAccount(), row.GetCreditAccount())
	}
}
