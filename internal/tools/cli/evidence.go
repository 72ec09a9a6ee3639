package cli

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxNamedCulprits bounds the names in one row of a table of cases.
const maxNamedCulprits = 4

func newEvidenceCommand() *cobra.Command {
	return newCommandGroup("evidence", "Submit, list and export proof of misbehavior",
		newEvidenceSubmitCommand(), newEvidenceListCommand(), newEvidenceExportCommand())
}

// evidenceFlags select the node that a command asks. Pending evidence and fork proofs differ between nodes.
type evidenceFlags struct {
	*clientFlags
	endpointURL string
}

func addEvidenceFlags(command *cobra.Command) *evidenceFlags {
	f := &evidenceFlags{clientFlags: addClientFlags(command, defaultReadTimeout)}
	command.Flags().StringVar(&f.endpointURL, "endpoint", "", "ask only the config's endpoint with this `URL` (default: the own firm's, or a quorum of other firms')")
	return f
}

// openEvidenceClient returns a client, which the caller must close, and the trust anchor of its genesis.
func (f *evidenceFlags) openEvidenceClient() (*client.Client, *verify.Anchor, error) {
	clientConfig, err := f.loadConfig()
	if err != nil {
		return nil, nil, err
	}
	if f.endpointURL != "" {
		index := slices.IndexFunc(clientConfig.Endpoints, func(endpoint client.Endpoint) bool { return endpoint.URL == f.endpointURL })
		if index < 0 {
			return nil, nil, newUsageError(fmt.Errorf("--endpoint %q is not among the endpoints of the config", f.endpointURL))
		}
		clientConfig.Endpoints, clientConfig.Keys = clientConfig.Endpoints[index:index+1], nil
		clientConfig.Endpoints[0].IsOwn = true // The user asks for this node's claim.
	}
	c, err := client.New(clientConfig, client.Options{Timeout: f.timeout})
	if err != nil {
		return nil, nil, newUsageError(err)
	}
	anchor, err := verify.NewGenesisAnchor(c.GetGenesis(), types.BLSScheme{})
	if err != nil {
		return nil, nil, errors.Join(err, c.Close())
	}
	return c, anchor, nil
}

// caseReport is one case in the output of --json.
type caseReport struct {
	ID              string          `json:"id"`
	State           string          `json:"state"`
	Class           string          `json:"class"`
	Height          uint64          `json:"height"`
	CommittedHeight uint64          `json:"committed_height"`
	Culprits        []culpritReport `json:"culprits"`
	CulpritPower    uint64          `json:"culprit_power"`
	TotalPower      uint64          `json:"total_power"`
	// IsListPartial is set in every case of a node that has not read all blocks.
	IsListPartial bool `json:"is_list_partial,omitempty"`
}

type culpritReport struct {
	Validator string `json:"validator"`
	Firm      string `json:"firm"`
	Power     uint64 `json:"power"`
}

func printCases(command *cobra.Command, cases []*zuvarov1.EvidenceCase, isJSON, isPartial bool) error {
	reports := make([]caseReport, len(cases))
	for index, entry := range cases {
		reports[index] = caseReport{entry.Id, entry.State, entry.Class, entry.Height, entry.CommittedHeight, []culpritReport{}, entry.CulpritPower, entry.TotalPower, isPartial}
		for _, culprit := range entry.Culprits {
			reports[index].Culprits = append(reports[index].Culprits, culpritReport{culprit.Validator, culprit.Firm, culprit.Power})
		}
	}
	if isJSON {
		return printJSON(command, reports)
	}
	if len(reports) == 0 {
		text := "No evidence."
		if isPartial {
			text = "This node's partial list has no case."
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), text)
		return err
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tSTATE\tCLASS\tHEIGHT\tPOWER\tCULPRITS")
	for _, report := range reports {
		if report.CommittedHeight > 0 {
			report.State = fmt.Sprintf("%s at %d", report.State, report.CommittedHeight)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d of %d\t%s\n", removeControls(report.ID), removeControls(report.State), removeControls(report.Class),
			report.Height, report.CulpritPower, report.TotalPower, removeControls(formatCulprits(report.Culprits)))
	}
	return table.Flush()
}

// removeControls keeps a node's text from changing the terminal or the table.
func removeControls(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}

func formatCulprits(culprits []culpritReport) string {
	if len(culprits) == 0 {
		return "nobody"
	}
	var names []string
	for _, culprit := range culprits[:min(len(culprits), maxNamedCulprits)] {
		names = append(names, culprit.Validator)
	}
	if len(culprits) > len(names) {
		names = append(names, fmt.Sprintf("and %d more", len(culprits)-len(names)))
	}
	return strings.Join(names, " ")
}

func newEvidenceListCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use: "list", Args: cobra.NoArgs, Short: "List the committed evidence, the pending evidence and the fork proofs",
		Long: `Lists the evidence of the own firm's node, or the committed evidence on which a quorum of other firms agrees and their other
cases that verify. --endpoint lists what one node claims. Exporting a case verifies it.`,
	}
	flags := addEvidenceFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the cases as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, _, err := flags.openEvidenceClient()
		if err != nil {
			return err
		}
		defer c.Close()
		cases, err := c.ListEvidence(command.Context())
		// An empty JSON array has no element that could mark it as partial.
		canPrintEmpty := errors.Is(err, client.ErrIncompleteEvidence) && flags.endpointURL != "" && !isJSON
		if err != nil && len(cases) == 0 && !canPrintEmpty {
			return err
		}
		// --endpoint asks for what that node holds, which may be a part.
		isPartial := err != nil
		if isPartial && flags.endpointURL != "" {
			if !isJSON {
				command.PrintErrf("Note: %v.\n", err)
			}
			err = nil
		}
		return errors.Join(printCases(command, cases, isJSON, isPartial), err)
	}
	return command
}

func newEvidenceExportCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use: "export ID [--out FILE]", Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		Short: "Verify one case and write it as a file that anyone can check with the genesis file alone",
	}
	flags := addEvidenceFlags(command)
	addFileFlag(command, &outputPath, "out", "json", "write to `FILE` and print the verdict (default: write to standard output)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		c, anchor, err := flags.openEvidenceClient()
		if err != nil {
			return err
		}
		defer c.Close()
		file, err := c.ExportEvidence(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if outputPath == "" {
			_, err = command.OutOrStdout().Write(file)
			return err
		}
		if err := outputfile.WriteProof(outputPath, file, 0o644); err != nil {
			return err
		}
		return verify.CheckProofs(anchor, file).WriteText(command.OutOrStdout())
	}
	return command
}

func newEvidenceSubmitCommand() *cobra.Command {
	var votesPath, outputDirectory string
	var isJSON bool
	command := &cobra.Command{
		Use: "submit [PROOF...] [--votes FILE]", Args: cobra.MaximumNArgs(zuvarov1.MaxEvidenceFiles),
		Short: "Show commit proofs, receipts, balance proofs, evidence or votes to a node, and print the evidence that results",
		Long: `The node compares each item with the others and with everything that it has seen. It gossips any
evidence, and the chain commits it. No credential is needed, and submitting twice changes nothing.`,
	}
	flags := addEvidenceFlags(command)
	addFileFlag(command, &votesPath, "votes", "json", "`FILE` with a JSON array of signed statements")
	addDirectoryFlag(command, &outputDirectory, "out", "write each resulting evidence file to `DIR`")
	command.Flags().BoolVar(&isJSON, "json", false, "print the cases as JSON")
	command.RunE = func(command *cobra.Command, proofPaths []string) error {
		requests, err := readEvidenceRequests(proofPaths, votesPath)
		if err != nil {
			return newUsageError(err)
		}
		c, _, err := flags.openEvidenceClient()
		if err != nil {
			return err
		}
		defer c.Close()
		result, err := c.SubmitEvidence(command.Context(), requests)
		if err != nil {
			return err
		}
		if result.DeferredCount > 0 {
			command.PrintErrf("%d items have heights that the node lacks; it keeps them, and compares them again when it has those heights.\n", result.DeferredCount)
		}
		if result.ExpiredCount > 0 {
			command.PrintErrf("%d votes were ignored because their height has expired.\n", result.ExpiredCount)
		}
		if result.UnexaminedCount > 0 {
			advice := "in smaller files or to another node, with conflicting votes in one file"
			if unconfirmed := slices.DeleteFunc(slices.Clone(result.Cases), func(found *zuvarov1.EvidenceCase) bool {
				return found.GetState() != "verified"
			}); len(unconfirmed) >= int(result.UnexaminedCount) {
				advice = "to another node, or later: a node gives no state for an expired case until it has read all its blocks"
			}
			err = fmt.Errorf("a node did not examine, or could not keep, %d items: submit them again, %s", result.UnexaminedCount, advice)
		}
		if len(result.Cases) == 0 && result.DeferredCount+result.ExpiredCount > 0 && !isJSON {
			_, printErr := fmt.Fprintln(command.OutOrStdout(), "The comparison is not complete, and has found no conflict so far.")
			return errors.Join(printErr, err)
		}
		return errors.Join(saveCases(result.Cases, outputDirectory), printCases(command, result.Cases, isJSON, false), err)
	}
	return command
}

// readEvidenceRequests returns one request for the proofs, and as many as the votes need.
func readEvidenceRequests(proofPaths []string, votesPath string) (requests []*zuvarov1.SubmitEvidenceRequest, err error) {
	proofs := new(zuvarov1.SubmitEvidenceRequest)
	for _, path := range proofPaths {
		data, err := readProofFile(path)
		if err != nil {
			return nil, err
		}
		if _, err := verify.DecodeEnvelope(data); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		proofs.ProofFiles = append(proofs.ProofFiles, string(data))
	}
	if len(proofPaths) > 0 {
		requests = append(requests, proofs)
	}
	var votes []types.SignedStatement
	if votesPath != "" {
		data, err := readProofFile(votesPath)
		if err != nil {
			return nil, err
		}
		if err := types.DecodeJSON(bytes.TrimPrefix(data, []byte("\uFEFF")), &votes); err != nil {
			return nil, fmt.Errorf("%s is not a JSON array of signed statements: %w", votesPath, err)
		}
	}
	for index, vote := range votes {
		if err := vote.Validate(); err != nil {
			return nil, fmt.Errorf("%s: vote %d: %w", votesPath, index+1, err)
		}
	}
	if requests = append(requests, client.NewVoteRequests(votes)...); len(requests) == 0 {
		return nil, errors.New("nothing to submit: name a proof file, or a file of votes with --votes")
	}
	return requests, nil
}

// saveCases writes the file of each verified case, unless directory is "".
func saveCases(cases []*zuvarov1.EvidenceCase, directory string) error {
	if directory == "" {
		return nil
	}
	for _, entry := range cases {
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
		name := fmt.Sprintf("%d-%s-%.8s.json", entry.Height, entry.Class, crypto.HashBytes([]byte(entry.ProofFile)))
		if err := os.WriteFile(filepath.Join(directory, name), []byte(entry.ProofFile), 0o644); err != nil {
			return err
		}
	}
	return nil
}
