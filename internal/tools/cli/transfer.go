package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/payment"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// contactTimeout bounds the wait for the first answer of any node.
	contactTimeout = 15 * time.Second
	// dryRunTimeout is the same for a dry run, which also works without a node.
	dryRunTimeout = 2 * time.Second
	// submitGCPercent replaces Go's 100, which doubles the memory of the rows; journal/memory.md has the measurements.
	submitGCPercent = 50
)

func newTransferCommand() *cobra.Command {
	return newCommandGroup("transfer", "Settle transfers and fetch their receipts",
		newTransferGetCommand(),
		newTransferSubmitCommand(),
	)
}

// transferSubmission is one run of transfer submit or trade post.
type transferSubmission struct {
	command                     *cobra.Command
	clientFlags                 *clientFlags
	resultsPath                 string
	receiptsDirectory           string
	receiptSetPath              string
	agentsPath                  string
	layoutFlags                 *layoutFlags
	deadline                    deadlineFlag
	isDryRun, isQueued, follows bool
	// isTradeFile is set for trade post, which acts for firm.
	isTradeFile bool
	firm        string
}

const fileExitStatusHelp = `Exit status 0: every row settled, now or earlier.
Exit status 1: some rows did not settle, or their outcome is unknown.
Exit status 2: the file or the arguments were refused, and nothing was sent.
Exit status 3: no row failed, but some are open: they have not settled, and still may.`

// newFileSubmission defines what transfer submit and trade post share.
func newFileSubmission(use, summary, help string) *transferSubmission {
	s := new(transferSubmission)
	s.command = &cobra.Command{
		Use: use, Short: summary, Long: help + "\n\n" + fileExitStatusHelp,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.FixedCompletions([]string{"csv", "tsv", "txt", "xml"}, cobra.ShellCompDirectiveFilterFileExt),
		RunE:              func(_ *cobra.Command, arguments []string) error { return s.submitFile(arguments[0]) },
	}
	s.clientFlags = addClientFlags(s.command, 0)
	s.clientFlags.completeOptions = func(config *client.Config, options *client.Options) {
		options.MaxPending = payment.MaxPendingRows
		options.EarlierReceipts = payment.FindHighestReceipts(config.Genesis, s.receiptsDirectory, s.receiptSetPath)
	}
	addFileFlag(s.command, &s.resultsPath, "out", "csv", "write each row's result to this `CSV`")
	addDirectoryFlag(s.command, &s.receiptsDirectory, "receipts", "write each row's receipt to this `DIR`")
	addFileFlag(s.command, &s.receiptSetPath, "receipt-set", receiptSetExtension, "write all receipts as one compact set to this `FILE`")
	s.command.Flags().BoolVar(&s.isDryRun, "dry-run", false, "show how the file is read, its totals and its payees, and send nothing")
	s.command.Flags().Var(&s.deadline, "deadline", "the deadline of each row that has none: "+deadlineHelp)
	s.command.Flags().BoolVar(&s.follows, followFlag, false, "keep running until every open row has settled or ended otherwise")
	s.layoutFlags = addLayoutFlags(s.command)
	s.layoutFlags.addTransferFlags()
	return s
}

func newTransferSubmitCommand() *cobra.Command {
	s := newFileSubmission("submit FILE", "Validate a payment file, then settle it; a rerun pays nothing twice",
		`Validates a whole payment file, then settles it. The file has the columns debit_account,
credit_account, amount, asset and reference, and optionally group, credit_firm, deadline, wait, reserve,
net_group, end_to_end_id and message_hash. A row whose reference was executed before returns
that outcome, so after any interruption, run the same file again.

A row fails for good if its account lacks the funds at that moment, unless it can wait: see --queue.

Nothing is guessed: declare an export's other columns, comments and placeholders by flags, or once
in a table [layouts.NAME] of the client config. A refusal prints the flag and the line to add.

If its name ends in .xml, or with --agents, FILE is one ISO 20022 message: a pacs.008, pacs.009 or pacs.004.`)
	flags := s.command.Flags()
	flags.BoolVar(&s.isQueued, "queue", false, "let each row whose wait is empty wait for funds, or for a second approval, until its deadline")
	flags.StringArrayVar(&s.layoutFlags.additions.EmptyGroups, tablefile.EmptyGroupFlag, nil, "the group `LABEL` stands for no group; repeatable")
	addFileFlag(s.command, &s.agentsPath, agentsFlag, "toml", "`FILE` with the accounts of agents in an ISO 20022 message, instead of the ledger's default accounts")
	return s.command
}

func (s *transferSubmission) submitFile(path string) error {
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(submitGCPercent))
	}
	openClient := s.clientFlags.openClient
	if s.isTradeFile {
		openClient = func() (*client.Client, client.Config, error) { return s.clientFlags.openFirmClient(s.firm) }
	}
	c, clientConfig, err := openClient()
	if err != nil {
		return err
	}
	file, err := s.validateFile(c, clientConfig, path)
	if err == nil && s.isDryRun {
		err = file.WritePreview(s.command.OutOrStdout())
		fmt.Fprintln(s.command.OutOrStdout(), "\nThe file is valid. Nothing was sent.")
	} else if err == nil {
		err = s.settleFile(c, file)
	}
	return errors.Join(err, c.Close())
}

func (s *transferSubmission) readFile(path string, options tablefile.Options, firms *payment.Firms, keys []client.FirmKey) (_ *payment.File, err error) {
	if s.isTradeFile {
		return payment.ReadTradeFile(path, options, keys[0])
	}
	if s.agentsPath == "" && !strings.EqualFold(filepath.Ext(path), ".xml") {
		return payment.ReadFile(path, options, keys)
	}
	for _, name := range []string{"layout", tablefile.ExpectRowsFlag, tablefile.ExpectTotalFlag, "deadline", "queue"} {
		if s.command.Flags().Changed(name) {
			return nil, fmt.Errorf("--%s does not apply to an ISO 20022 message", name)
		}
	}
	var agents iso20022.Agents
	if s.agentsPath != "" {
		if agents, err = iso20022.ReadAgents(s.agentsPath); err != nil {
			return nil, err
		}
	}
	return payment.ReadMessageFile(path, agents, firms, options, keys)
}

// validateFile reports a fault in the file before it reports that no node answers.
func (s *transferSubmission) validateFile(c *client.Client, clientConfig client.Config, path string) (*payment.File, error) {
	options, err := s.layoutFlags.buildOptions(clientConfig.Layouts)
	if err != nil {
		return nil, newUsageError(err)
	}
	timeout := contactTimeout
	if s.isDryRun {
		timeout = dryRunTimeout
	}
	ctx, cancel := context.WithTimeout(s.command.Context(), timeout)
	defer cancel()
	assets, networkErr := c.ListAssets(ctx)
	if networkErr != nil {
		assets = devnet.ListAssets(clientConfig.Genesis)
	}
	options.Assets, options.IsAssetListPartial = assets, networkErr != nil
	firms := payment.NewFirms(s.command.Context(), c, networkErr != nil)
	options.FindFirm, options.Deadline, options.CanWait = firms.FindFirm, s.deadline.Time, s.isQueued
	options.DefersDamageErrors = true
	file, err := s.readFile(path, options, firms, clientConfig.Keys)
	if errors.Is(err, payment.ErrNoFirmList) || (networkErr != nil && errors.Is(err, iso20022.ErrNotInDirectory)) {
		return nil, newLedgerError(errors.Join(networkErr, err))
	} else if err != nil {
		return nil, s.newFileRefusal(err)
	}
	nameErr := file.FindNameError()
	if networkErr == nil && errors.Is(nameErr, payment.ErrNoFirmList) {
		networkErr = nameErr
	}
	if networkErr == nil && !s.isTradeFile {
		networkErr = file.FindOwners(s.command.Context(), c)
	}
	if networkErr == nil {
		var refusal error
		refusal, networkErr = file.CompareWithHistory(s.command.Context(), c)
		if refusal != nil {
			return nil, s.newFileRefusal(refusal)
		}
	}
	if damageErr := file.FindDamageError(); networkErr != nil && damageErr != nil {
		return nil, newLedgerError(fmt.Errorf("%w\nChange no reference until a node answers. Unless it is already used, the file will then be refused for: %w", networkErr, damageErr))
	}
	if networkErr != nil && (!s.isDryRun || isKeyRefusal(networkErr) || nameErr != nil) {
		return nil, newLedgerError(networkErr)
	}
	if err := file.CheckSigners(s.command.Context(), c); err != nil {
		return nil, s.newFileRefusal(err)
	}
	s.printWarnings(c, file, firms, networkErr)
	return file, nil
}

func (s *transferSubmission) newFileRefusal(cause error) error {
	return newUsageError(fmt.Errorf("the file was refused, and nothing was sent:\n%w", s.layoutFlags.addLayoutAdvice(cause)))
}

func isKeyRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*client.NodeError](err)
	return isRefusal && (refusal.Code == zuvarov1.ErrorCode_ERROR_CODE_PERMISSION_DENIED || refusal.Code == zuvarov1.ErrorCode_ERROR_CODE_INVALID_CREDENTIAL)
}

func newLedgerError(cause error) error {
	if isKeyRefusal(cause) {
		return fmt.Errorf("the ledger refuses the key of the client config, and nothing was sent: %w", cause)
	}
	return fmt.Errorf("the ledger does not answer, and nothing was sent: %w", cause)
}

func (s *transferSubmission) printWarnings(c *client.Client, file *payment.File, firms *payment.Firms, networkErr error) {
	warnings := file.ListWarnings()
	if networkErr != nil {
		warnings = append(warnings, fmt.Sprintf("no node answered, so the debit accounts and earlier payments were not checked: %v", networkErr))
	} else if s.isDryRun {
		accountWarnings, err := file.CheckAccounts(s.command.Context(), c, firms)
		if warnings = append(warnings, accountWarnings...); err != nil {
			warnings = append(warnings, fmt.Sprintf("the credit accounts were not checked: %v", err))
		}
	}
	for _, warning := range warnings {
		fmt.Fprintf(s.command.ErrOrStderr(), "Warning: %s\n", warning)
	}
}

func (s *transferSubmission) settleFile(c *client.Client, file *payment.File) error {
	if s.receiptsDirectory != "" {
		if err := os.MkdirAll(s.receiptsDirectory, 0o700); err != nil {
			return newUsageError(err)
		}
	}
	receiptSet, err := s.openReceiptSet(c.GetGenesis())
	if err != nil {
		return newUsageError(err)
	}
	resultsFile, err := s.createResultsFile(file, s.command.ErrOrStderr())
	if err != nil {
		return newUsageError(err)
	}
	settlement := &payment.Settlement{File: file, ReceiptsDirectory: s.receiptsDirectory, ReceiptSet: receiptSet, WritesResults: resultsFile != nil, FollowsEnds: s.follows}
	rowCount := len(file.Rows)
	stopProgress := trackProgress(s.command.ErrOrStderr(), "Answered", rowCount, settlement.ResultCount.Load)
	err = settlement.Run(s.command.Context(), c)
	stopProgress()
	if resultsFile != nil {
		err = errors.Join(err, outputfile.Rewrite(resultsFile, settlement.WriteResults), resultsFile.Close())
	}
	if err = errors.Join(err, settlement.WriteSummary(s.command.OutOrStdout())); err != nil {
		return fmt.Errorf("%w\nRun the same command again to write the results; it pays nothing twice", err)
	}
	if unknownCount := settlement.CountStatus(client.StatusUnknown); unknownCount > 0 {
		return fmt.Errorf("the outcome of %d rows is unknown, and they may still settle; run the same file again, which pays nothing twice", unknownCount)
	}
	openCount := settlement.CountOpen()
	if openCount > 0 {
		err = fmt.Errorf("%d of %d rows are open, and may still settle, so give them no new reference; run the same file again for their state, or with --%s for their ends",
			openCount, rowCount, followFlag)
	}
	if failedCount := rowCount - openCount - settlement.CountStatus(client.StatusSettled); failedCount > 0 {
		advice := "a new reference makes a new payment, so give one only to a row whose reference has not paid"
		if s.isTradeFile {
			advice = "a new trade_id makes a new trade, so agree on one only for a trade that has settled on neither side's terms"
		}
		return errors.Join(fmt.Errorf("%d of %d rows did not settle; %s", failedCount, rowCount, advice), err)
	}
	if err != nil {
		return &exitError{exitOpen, err}
	}
	return nil
}

// createResultsFile runs before anything is sent, so that a wrong path costs nothing. It returns nil without --out.
func (s *transferSubmission) createResultsFile(file *payment.File, notices io.Writer) (*os.File, error) {
	if s.resultsPath == "" {
		return nil, nil
	}
	inputInfo, inputErr := os.Stat(file.Path)
	if outputInfo, err := os.Stat(s.resultsPath); err == nil && inputErr == nil && os.SameFile(inputInfo, outputInfo) {
		return nil, fmt.Errorf("--out %s is the payment file itself; choose another name", s.resultsPath)
	}
	if err := os.MkdirAll(filepath.Dir(s.resultsPath), 0o700); err != nil {
		return nil, err
	}
	isOfOtherFile := false
	isReplaceable := func(content []byte) bool {
		isResults, isOwn := file.MatchResults(content)
		isOfOtherFile = isResults && !isOwn
		return isOwn
	}
	// A daily job reuses one name, and must neither stop nor lose the results of the day before.
	if outputfile.Check(s.resultsPath, isReplaceable) != nil && isOfOtherFile {
		keptPath := outputfile.ResolveLinks(s.resultsPath) + time.Now().UTC().Format(".20060102T150405.000000Z")
		if err := outputfile.MoveContent(s.resultsPath, keptPath); err != nil {
			return nil, fmt.Errorf("keep the results of another payment file: %w", err)
		}
		fmt.Fprintf(notices, "The results of another payment file are now in %s\n", keptPath)
	}
	return outputfile.Open(s.resultsPath, 0o600, isReplaceable)
}

// openReceiptSet refuses a path that cannot be written, or whose replacement would destroy another kind of file.
// It returns nil without --receipt-set.
func (s *transferSubmission) openReceiptSet(genesis *types.Genesis) (*payment.ReceiptSetFile, error) {
	if s.receiptSetPath == "" {
		return nil, nil
	}
	if filepath.Clean(s.receiptSetPath) == filepath.Clean(s.resultsPath) {
		return nil, fmt.Errorf("--receipt-set and --out are both %s; choose another name", s.receiptSetPath)
	}
	if info, err := os.Stat(s.receiptSetPath); err == nil && (info.Size() > 0 || !info.Mode().IsRegular()) && !isReceiptSet(s.receiptSetPath) {
		return nil, fmt.Errorf("--receipt-set %s is another file than a receipt set; choose another name", s.receiptSetPath)
	}
	if err := os.MkdirAll(filepath.Dir(s.receiptSetPath), 0o700); err != nil {
		return nil, err
	}
	anchor, err := verify.NewGenesisAnchor(genesis, types.BLSScheme{})
	if err != nil {
		return nil, err
	}
	return payment.OpenReceiptSet(s.receiptSetPath, anchor)
}
