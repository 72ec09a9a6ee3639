package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newGovernanceCommand() *cobra.Command {
	show := &cobra.Command{
		Use: "show PROPOSAL...", Short: "Print a proposal and check the signatures of its votes, offline", Args: cobra.MinimumNArgs(1),
		RunE: runOffline(func(command *cobra.Command, paths []string) error {
			enact, err := readProposals(paths)
			if err == nil {
				printProposal(command, enact)
			}
			return err
		}),
	}
	submit := newActionCommand("submit PROPOSAL...", "Enact a proposal with the votes of all its copies; --dry-run previews it", cobra.MinimumNArgs(1),
		func(r *actionRun, paths []string) (action.Action, error) {
			enact, err := readProposals(paths)
			if err != nil {
				return nil, err
			}
			r.actionWithoutProofs = &action.Enact{Proposal: enact.Proposal, Votes: enact.Votes}
			return enact, nil
		})
	return newCommandGroup("governance", "Change the consortium by a vote of more than two thirds of the power",
		newGovernanceProposeCommand(), show, newGovernanceSignCommand(), submit, newGovernanceStatusCommand())
}

func newGovernanceProposeCommand() *cobra.Command {
	var genesisPath, outputPath, title, deadline string
	command := &cobra.Command{
		Use: "propose --genesis FILE --title TEXT --out FILE CHANGE_FLAG...", Short: "Write a proposal file, offline", Args: cobra.NoArgs,
		Long: "Writes a proposal whose changes apply in the order of their flags, all or none. Each change flag is repeatable.",
	}
	command.Flags().SortFlags = false
	addFileFlag(command, &genesisPath, "genesis", "json", "genesis `FILE` of the chain")
	addFileFlag(command, &outputPath, "out", "json", "proposal `FILE` to write")
	command.Flags().StringVar(&title, "title", "", "what the proposal is for, as printable ASCII `TEXT`")
	command.Flags().StringVar(&deadline, "deadline", "336h", "RFC 3339 `TIME`, or a duration, after which the votes are void")
	buildChanges := addChangeFlags(command)
	requireFlags(command, "genesis", "title", "out")
	command.RunE = runOffline(func(command *cobra.Command, _ []string) error {
		genesis, err := config.ReadGenesis(genesisPath)
		if err != nil {
			return err
		}
		enact := &action.Enact{Proposal: action.Proposal{ChainID: genesis.GetChainID(), Title: title}}
		if enact.Proposal.Deadline, err = parseDeadline(deadline); err != nil {
			return err
		}
		if err := buildChanges(genesis, enact); err != nil {
			return err
		}
		return writeProposal(command, outputPath, enact)
	})
	return command
}

func newGovernanceSignCommand() *cobra.Command {
	var firm, outputPath string
	command := &cobra.Command{Use: "sign PROPOSAL --firm NAME --key FILE", Short: "Add a firm's vote to a proposal file, offline", Args: cobra.ExactArgs(1)}
	command.Flags().StringVar(&firm, "firm", "", "`NAME` of the voting firm")
	addFileFlag(command, &outputPath, "out", "json", "write the signed copy to this `FILE` (default: replace PROPOSAL)")
	readKey := addAdminKeyFlag(command)
	requireFlags(command, "firm")
	command.RunE = runOffline(func(command *cobra.Command, paths []string) error {
		enact, err := readProposals(paths)
		if err != nil {
			return err
		}
		key, err := readKey()
		if err != nil {
			return err
		}
		if vote := findOtherVote(enact, firm, key.GetPublicKey()); vote != nil {
			return fmt.Errorf("%s has a vote of firm %q with another key, %s; check --firm, or sign a copy without that vote", paths[0], firm, vote.Key)
		}
		if err := enact.TrySign(firm, key); err != nil {
			return err
		}
		return writeProposal(command, cmp.Or(outputPath, paths[0]), enact)
	})
	return command
}

// findOtherVote returns the vote of firm in enact if its key is not key, or else nil.
func findOtherVote(enact *action.Enact, firm string, key crypto.Ed25519PublicKey) *action.Vote {
	if index := slices.IndexFunc(enact.Votes, func(vote action.Vote) bool { return vote.Firm == firm && vote.Key != key }); index >= 0 {
		return &enact.Votes[index]
	}
	return nil
}

// readProposals reads copies of one proposal, and merges their votes. Anyone can sign in a firm's name with a key
// of their own, so no vote replaces one with another key.
func readProposals(paths []string) (merged *action.Enact, err error) {
	votePaths := map[string]string{}
	for _, path := range paths {
		data, err := readDocumentBytes(path)
		if err != nil {
			return nil, err
		}
		enact, err := action.DecodeFile(data)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if merged == nil {
			merged = &action.Enact{Proposal: enact.Proposal}
		}
		if enact.Proposal.GetHash() != merged.Proposal.GetHash() {
			return nil, fmt.Errorf("%s and %s are different proposals", paths[0], path)
		}
		if len(enact.OwnershipProofs) > 0 {
			if err := enact.VerifyOwnership(types.BLSScheme{}); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			merged.OwnershipProofs = enact.OwnershipProofs
		}
		for _, vote := range enact.Votes {
			if other := findOtherVote(merged, vote.Firm, vote.Key); other != nil {
				return nil, fmt.Errorf("firm %q votes with key %s in %s, and with key %s in %s; governance status lists its admin keys, so leave out the other vote",
					vote.Firm, other.Key, votePaths[vote.Firm], vote.Key, path)
			}
			merged.AddVote(vote)
			votePaths[vote.Firm] = path
		}
	}
	return merged, nil
}

func writeProposal(command *cobra.Command, path string, enact *action.Enact) error {
	data, err := enact.EncodeFile()
	if err != nil {
		return err
	}
	isProposal := func(existing []byte) bool {
		_, err := action.DecodeFile(bytes.TrimPrefix(existing, []byte("\uFEFF")))
		return err == nil
	}
	if err := outputfile.Write(path, data, 0o600, isProposal); err != nil {
		return err
	}
	printProposal(command, enact)
	return nil
}

func printProposal(command *cobra.Command, enact *action.Enact) {
	output, proposal := command.OutOrStdout(), &enact.Proposal
	fmt.Fprintf(output, "Proposal: %s\nTitle:    %s\nChain:    %s\nDeadline: %s\n",
		proposal.GetHash(), proposal.Title, proposal.ChainID, proposal.Deadline.ToTime().Format(time.RFC3339Nano))
	for index, change := range proposal.Changes {
		fmt.Fprintf(output, "Change %d: %s\n", index+1, change)
	}
	for _, vote := range enact.Votes {
		fmt.Fprintf(output, "Vote:     %s, with key %s\n", vote.Firm, vote.Key)
	}
}
