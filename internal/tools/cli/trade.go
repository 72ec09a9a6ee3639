package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/payment"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxConcurrentTradeLookups bounds the lookups of trade affirm.
const maxConcurrentTradeLookups = 16

func newTradeCommand() *cobra.Command {
	s := newFileSubmission("post FILE", "Post the firm's side of each trade in a file; equal sides settle once",
		`The file has one row for each leg, with the columns reference, trade_id, counterparty, debit_account,
credit_account, amount and asset, and optionally deadline, reserve, end_to_end_id and message_hash.
Adjacent rows with one reference are one trade. Both firms list all legs, with the same trade_id.
The file must end with an empty line, unless --expect-rows or --expect-total gives a figure of its source.
A firm can use a trade_id only once with each counterparty, so no rerun settles a trade twice.`)
	s.isTradeFile = true
	addFirmFlag(s.command, &s.firm)
	return newCommandGroup("trade", "Match and settle trades that both firms post", s.command, newTradeAffirmCommand(),
		newInstructionListing("list", "Print the open trades of the firm, from both sides", client.InstructionQuery{Kind: client.KindTrade}).command,
		newInstructionListing("alleged", "Print the unmatched trades that other firms have posted against the firm, with the differing field", client.InstructionQuery{IsAlleged: true}).command,
	)
}

// tradeAffirmation is one run of trade affirm.
type tradeAffirmation struct {
	command            *cobra.Command
	clientFlags        *clientFlags
	firm, counterparty string
	isDryRun, follows  bool

	client *client.Client
	other  *client.Firm
}

func newTradeAffirmCommand() *cobra.Command {
	a := new(tradeAffirmation)
	a.command = &cobra.Command{
		Use: "affirm TRADE_ID=ID... --counterparty NAME", Short: "Accept the counterparty's terms of alleged trades",
		Long: `Accepts the terms that trade alleged has shown with that ID, which is a hash of them. If the counterparty has replaced its side
since, nothing is sent. The firm's own differing side ends as superseded. A rerun affirms nothing again, and prints the
status of each trade. TRADE_ID alone serves only for that status, and for --dry-run.

` + postExitStatusHelp,
		Args: cobra.MinimumNArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(_ *cobra.Command, arguments []string) error {
			return a.affirmTrades(parseReviewedTrades(arguments))
		},
	}
	a.clientFlags = addClientFlags(a.command, 0)
	addFirmFlag(a.command, &a.firm)
	a.command.Flags().StringVar(&a.counterparty, "counterparty", "", "`NAME` or BIC of the firm that has posted the trades")
	a.command.Flags().BoolVar(&a.isDryRun, "dry-run", false, "print the terms, and submit nothing")
	a.command.Flags().BoolVar(&a.follows, followFlag, false, "keep running until every trade has settled or ended otherwise")
	requireFlags(a.command, "counterparty")
	return a.command
}

// parseReviewedTrades splits arguments of the form TRADE_ID=ID. An argument without an instruction id has the zero id.
func parseReviewedTrades(arguments []string) (tradeIDs []string, reviewedIDs []action.GroupID) {
	tradeIDs, reviewedIDs = slices.Clone(arguments), make([]action.GroupID, len(arguments))
	for index, argument := range arguments {
		separatorIndex := strings.LastIndexByte(argument, '=')
		if id, err := parseGroupID(argument[separatorIndex+1:]); err == nil && separatorIndex >= 0 {
			tradeIDs[index], reviewedIDs[index] = argument[:separatorIndex], id
		}
	}
	return tradeIDs, reviewedIDs
}

// checkReviewedID refuses terms that the user has not named. A counterparty with a faulty validator can post a trade id again.
func (a *tradeAffirmation) checkReviewedID(trade *client.Instruction, reviewedID action.GroupID) error {
	switch hasID := reviewedID != (action.GroupID{}); {
	case !hasID && !a.isDryRun:
		return fmt.Errorf("trade %q lacks the id of the terms to accept; review them with trade alleged, and pass TRADE_ID=ID with the id that it prints", trade.TradeID)
	case hasID && reviewedID != trade.ID:
		return fmt.Errorf("the side that %s alleges for trade %q does not have the id %s, so its terms are not the reviewed ones; see trade alleged", trade.Firm, trade.TradeID, reviewedID)
	}
	return nil
}

func (a *tradeAffirmation) affirmTrades(tradeIDs []string, reviewedIDs []action.GroupID) error {
	c, config, err := a.clientFlags.openFirmClient(a.firm)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx := a.command.Context()
	a.client, a.firm = c, config.Keys[0].Firm
	openTrades, err := listInstructions(ctx, c, client.InstructionQuery{Firm: a.firm, Kind: client.KindTrade})
	if err != nil {
		return newNotSubmittedError(err)
	}
	if a.other, err = payment.NewFirms(ctx, c, false).FindFirm(a.counterparty); errors.Is(err, payment.ErrNoFirmList) {
		return newNotSubmittedError(err)
	} else if err != nil {
		return newUsageError(fmt.Errorf("--counterparty %.80q: %w", a.counterparty, err))
	}
	trades, err := a.selectTrades(ctx, openTrades, tradeIDs)
	if err != nil {
		return err
	}
	var requests []client.ActionRequest
	for index, trade := range trades {
		if trade != nil {
			if err := a.checkReviewedID(trade, reviewedIDs[index]); err != nil {
				return newUsageError(fmt.Errorf("nothing was sent: %w", err))
			}
			printInstruction(a.command.OutOrStdout(), trade)
			// A new reference is safe, because the trade id is what settles only once. The counterparty has chosen that id.
			requests = append(requests, client.ActionRequest{Reference: "affirm-" + rand.Text(), Action: trade.NewAffirmation(), IsReferenceOriginal: true})
		}
	}
	if a.isDryRun {
		fmt.Fprintf(a.command.OutOrStdout(), "Trades to affirm: %d. Nothing was sent.\n", len(requests))
		return nil
	}
	affirmations, err := c.ExecuteActions(ctx, a.firm, requests)
	if err == nil {
		err = a.reportTrades(ctx, tradeIDs, trades, affirmations)
	}
	if _, hasCode := errors.AsType[*exitError](err); err != nil && !hasCode {
		return fmt.Errorf("%w; run the same command again for the status of the trades", err)
	}
	return err
}

// selectTrades returns the alleged trade of each id, or nil if the firm has no more to do for it. It replaces each id by the
// spelling under which the firm uses it, because lookalike ids match, and a lookup is exact.
func (a *tradeAffirmation) selectTrades(ctx context.Context, openTrades []client.Instruction, tradeIDs []string) ([]*client.Instruction, error) {
	getKey := func(tradeID string) string {
		return lookalike.ListFoldedForms(types.GetTradeReference(a.other.ID, tradeID))[1]
	}
	byKey, isListed := map[string]*client.Instruction{}, map[string]bool{}
	spellings := map[string]string{}
	for index := range openTrades {
		trade := &openTrades[index]
		switch key := getKey(trade.TradeID); {
		case trade.Firm == a.firm && trade.Counterparty == a.other.Name:
			spellings[key] = trade.TradeID
		case trade.Firm == a.other.Name && trade.Stage == client.StageUnmatched:
			byKey[key], spellings[key] = trade, cmp.Or(spellings[key], trade.TradeID)
		}
	}
	trades := make([]*client.Instruction, len(tradeIDs))
	var otherIDs []string
	for index, tradeID := range tradeIDs {
		key := getKey(tradeID)
		if err := types.ValidateTradeID(tradeID); err != nil || isListed[key] {
			return nil, newUsageError(fmt.Errorf("trade id %.80q is invalid or repeated", tradeID))
		}
		tradeIDs[index] = cmp.Or(spellings[key], tradeID)
		if trades[index], isListed[key] = byKey[key], true; trades[index] == nil {
			otherIDs = append(otherIDs, tradeIDs[index])
		}
	}
	if _, err := a.findOwnSides(ctx, otherIDs); errors.Is(err, client.ErrNotFound) {
		return nil, newUsageError(fmt.Errorf("nothing was sent, because %s alleges no such trade now, and this firm has not used the id in exactly that spelling: %w", a.other.Name, err))
	} else if err != nil {
		return nil, newNotSubmittedError(err)
	}
	return trades, nil
}

// findOwnSides returns the latest result of the firm's use of each trade id.
func (a *tradeAffirmation) findOwnSides(ctx context.Context, tradeIDs []string) ([]client.Result, error) {
	results := make([]client.Result, len(tradeIDs))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentTradeLookups)
	for index, tradeID := range tradeIDs {
		lookups.Go(func() (err error) {
			if results[index], err = a.client.GetTransfer(ctx, a.firm, types.GetTradeReference(a.other.ID, tradeID)); err != nil {
				return fmt.Errorf("trade %q: %w", tradeID, err)
			}
			return nil
		})
	}
	return results, lookups.Wait()
}

// reportTrades prints the status of each trade, or that of its affirmation if that failed. affirmations has one result for each trade that is not nil.
func (a *tradeAffirmation) reportTrades(ctx context.Context, tradeIDs []string, trades []*client.Instruction, affirmations []client.Result) error {
	output, hasFailure := a.command.OutOrStdout(), false
	var affirmedIDs []string
	for index, tradeID := range tradeIDs {
		if trades[index] != nil {
			result := affirmations[0]
			if affirmations = affirmations[1:]; !isAcceptedStatus(result.Status) {
				fmt.Fprintf(output, "Trade %q: the affirmation is %s\n", tradeID, describeResult(&result))
				if !a.isAffirmedOtherwise(ctx, tradeID, &result) {
					hasFailure = true
					continue
				}
			}
		}
		affirmedIDs = append(affirmedIDs, tradeID)
	}
	results, err := a.findOwnSides(ctx, affirmedIDs)
	if err == nil && a.follows {
		err = a.client.WaitForEnds(ctx, results)
	}
	if err != nil {
		return err
	}
	for index := range results {
		fmt.Fprintf(output, "Trade %q: %s\n", affirmedIDs[index], describeResult(&results[index]))
		hasFailure = hasFailure || (!results[index].IsOpen() && results[index].Status != client.StatusSettled)
	}
	if hasFailure {
		return &exitError{code: exitFailure}
	}
	if slices.ContainsFunc(results, func(result client.Result) bool { return result.IsOpen() }) {
		return &exitError{exitOpen, errors.New("trade list shows what the pending trades wait for")}
	}
	return nil
}

// isAffirmedOtherwise reports whether affirmation may have failed because the other firm's or another desk's came first.
// The firm's use of tradeID then has the status of the trade.
func (a *tradeAffirmation) isAffirmedOtherwise(ctx context.Context, tradeID string, affirmation *client.Result) bool {
	sides, err := a.findOwnSides(ctx, []string{tradeID})
	if err != nil {
		return !errors.Is(err, client.ErrNotFound) // The caller's lookup reports it.
	}
	hasOtherTarget := slices.Contains([]string{types.StatusNotPermitted.String(), types.StatusNotFound.String(), types.StatusNotAccountOwner.String()}, affirmation.Status)
	return sides[0].Status == client.StatusSettled || hasOtherTarget || errors.Is(affirmation.Err, client.ErrReferenceUsed)
}

func describeResult(result *client.Result) string {
	if result.Err != nil {
		return fmt.Sprintf("%s: %v", result.Status, result.Err)
	}
	return fmt.Sprintf("%s at %d:%d", result.Status, result.Height, result.Index)
}
