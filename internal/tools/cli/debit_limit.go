package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newSetLimitCommand() *cobra.Command {
	var period time.Duration
	command := newActionCommand("set-limit PUBLIC_KEY {AMOUNT | none} ASSET", "Cap what a key may debit in any period", cobra.ExactArgs(3),
		func(r *actionRun, arguments []string) (action.Action, error) {
			if periodMs := period.Milliseconds(); periodMs < action.MinLimitPeriodMs || periodMs > action.MaxLimitPeriodMs {
				return nil, fmt.Errorf("--period is %s, expected %s to %s", period, action.MinLimitPeriodMs*time.Millisecond, action.MaxLimitPeriodMs*time.Millisecond)
			}
			key, keyErr := parsePublicKey(arguments[0])
			amount, asset, err := r.parseAmountOrNone(arguments[1], arguments[2])
			return &action.SetDebitLimit{Key: key, Amount: amount, Asset: asset, PeriodMs: uint64(period.Milliseconds())}, errors.Join(keyErr, err)
		})
	command.Flags().DurationVar(&period, "period", 24*time.Hour, "length of the sliding period")
	return command
}

// parseAmountOrNone returns types.MaxAmount for "none".
func (r *actionRun) parseAmountOrNone(text, code string) (amount types.Amount, asset types.Asset, err error) {
	if asset, err = r.findAsset(code); err != nil || strings.EqualFold(text, "none") {
		return types.MaxAmount, asset, err
	}
	amount, err = asset.ParseAmount(text)
	return amount, asset, err
}

// limitReport is a row in the output of firm limits.
type limitReport struct {
	Firm   string `json:"firm"`
	Key    string `json:"key"`
	Asset  string `json:"asset"`
	Limit  string `json:"limit"`
	Used   string `json:"used"`
	Period string `json:"period"`
}

func newLimitsCommand() *cobra.Command {
	return newFirmListCommand("limits", "Print the debit limits of a firm's keys and their use, as CSV", listLimits,
		[]string{"firm", "key", "asset", "limit", "used", "period"}, func(writer *tablefile.Writer, report *limitReport) {
			writer.WriteRow(report.Firm, report.Key, report.Asset, report.Limit, report.Used, report.Period)
		})
}

func listLimits(command *cobra.Command, c *client.Client, firm string) (reports []limitReport, err error) {
	response, err := c.ListDebitLimits(command.Context(), firm)
	for _, limit := range response.GetLimits() {
		period := time.Duration(limit.GetPeriodMs()) * time.Millisecond
		reports = append(reports, limitReport{firm, limit.GetKey(), limit.GetAsset(), limit.GetAmount(), limit.GetUsedAmount(), period.String()})
	}
	return reports, err
}
