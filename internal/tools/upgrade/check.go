// Package upgrade takes a node from an earlier release to this one: it checks the node's home beforehand, and changes
// from release 0.4.0 at the stop for protocol 4 without an operator.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// readAttemptCount allows for a running node that deletes a snapshot or a segment during a read.
const readAttemptCount = 3

// unlockedFS reads the data directory of a node that may be running.
type unlockedFS struct{ vfs.ReadOnlyOS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// CheckHome returns the state of the node of home, and what would keep this release from starting, voting or attesting
// there. The node may be running. The state is nil if it cannot be rebuilt.
func CheckHome(ctx context.Context, home *config.Home) (state *chain.State, problems []error) {
	var record []byte
	var err error
	for range readAttemptCount {
		if state, record, err = readDataDirectory(ctx, home); err == nil {
			break
		}
	}
	if err != nil {
		return nil, []error{fmt.Errorf("this release cannot rebuild the node's state: %w", err)}
	}
	problems = slices.Concat(checkStops(state, home.Config.CompletedUpgrades), checkSigner(home, state, record), checkReferenceFiles(home))
	if state.GetView().Protocol < types.Protocol4 && home.Config.Metrics.ListenAddress == "" {
		problems = append(problems, errors.New("metrics.listen_address is empty, and --previous-binary reads the node's status there; set it"))
	}
	return state, problems
}

func readDataDirectory(ctx context.Context, home *config.Home) (state *chain.State, record []byte, err error) {
	node, err := founding.OpenStoppedNode(ctx, unlockedFS{}, &home.Config, types.BLSScheme{}, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, nil, err
	}
	state, err = node.LoadState(ctx)
	record = node.GetVotingState()
	return state, record, errors.Join(err, node.Close())
}

// listPassedUpgrades returns the names of the stops that the committed blocks of state have passed.
func listPassedUpgrades(state *chain.State) (upgrades []string) {
	directory, view := state.GetDirectory()
	for _, stop := range directory.ListReachedStops(view.GetHeight() - 1) {
		upgrades = append(upgrades, stop.Upgrade)
	}
	return upgrades
}

func checkStops(state *chain.State, completedUpgrades []string) (problems []error) {
	directory, view := state.GetDirectory()
	if missing := state.ListMissingUpgrades(view.GetHeight(), completedUpgrades); len(missing) > 0 {
		problems = append(problems, fmt.Errorf("completed_upgrades lacks %q, whose stops the chain has reached; add them, or this release stays stopped", missing))
	}
	if view.Protocol < types.Protocol3 {
		problems = append(problems, fmt.Errorf("the chain is in protocol %d; first take it to protocol 3 by the runbooks of release 0.4.0", view.Protocol))
	} else if stop := directory.Stop; view.Protocol == types.Protocol3 && stop.Height >= view.GetHeight() && !types.IsProtocol4Upgrade(stop.Upgrade) {
		problems = append(problems, fmt.Errorf("the stop %q at height %d does not lead to protocol 4, because its name does not start with %q; "+
			"cancel it or pass it with release 0.4.0, and vote again", stop.Upgrade, stop.Height, types.Protocol4Upgrade))
	}
	for _, upgrade := range completedUpgrades {
		const format = "completed_upgrades has %q, with which release %s passes that stop in protocol %d; remove it, and restart the node before the stop"
		switch {
		case slices.Contains(listPassedUpgrades(state), upgrade): // A name serves once, so that of a passed stop is harmless.
		case view.Protocol < types.Protocol4 && types.IsProtocol4Upgrade(upgrade):
			problems = append(problems, fmt.Errorf(format, upgrade, "0.4.0", types.Protocol3))
		case view.Protocol < types.Protocol5 && types.IsProtocol5Upgrade(upgrade):
			problems = append(problems, fmt.Errorf(format, upgrade, "0.5.0", types.Protocol4))
		}
	}
	return problems
}

func checkSigner(home *config.Home, state *chain.State, record []byte) (problems []error) {
	validators := state.GetView().Validators
	if index, isMember := validators.FindNodeKey(home.NodeKey.GetPublicKey()); isMember &&
		!slices.ContainsFunc([]*crypto.BLSPrivateKey{home.ValidatorKey, home.NextValidatorKey}, func(key *crypto.BLSPrivateKey) bool {
			return key != nil && key.GetPublicKey() == validators.GetValidator(index).PublicKey
		}) {
		problems = append(problems, errors.New("validator_key_file is not set, or is not this validator's key in the validator set"))
	}
	if home.ValidatorKey == nil {
		return problems
	}
	if _, err := consensus.DecodeVotingState(record); err != nil {
		problems = append(problems, errors.New("the validator has no signer record, so it could not vote at the stop; run it until it votes"))
	}
	if publicKey := home.ValidatorKey.GetPublicKey(); home.NextValidatorKey == nil && state.GetEvidenceRegistry().HasUnexpiredOffense(&publicKey) {
		problems = append(problems, errors.New("the validator's key has an unexpired offense, so protocol 4 removes it from the validator set; rotate it"))
	}
	if _, err := os.Stat(filepath.Join(home.Config.DataDirectory, replica.KeyInUseFileName)); err == nil {
		problems = append(problems, fmt.Errorf("the data directory has %s, so the validator does not start; see docs/runbooks.md", replica.KeyInUseFileName))
	}
	if err := checkCreatable(home.Config.SignerMarkFile); err != nil {
		problems = append(problems, fmt.Errorf("signer_mark_file %s cannot be written: %w", home.Config.SignerMarkFile, err))
	}
	return problems
}

// checkCreatable reports why this user cannot create path and its missing parent directories.
func checkCreatable(path string) error {
	parent := filepath.Dir(path)
	err := unix.Access(parent+"/", unix.W_OK|unix.X_OK)
	if errors.Is(err, os.ErrNotExist) && parent != path {
		return checkCreatable(parent)
	}
	return err
}

// checkReferenceFiles covers every firm for a validator, because a change of the validator set can assign it any.
func checkReferenceFiles(home *config.Home) (problems []error) {
	for index := range home.Genesis.Firms {
		firm := &home.Genesis.Firms[index]
		if home.ValidatorKey == nil && !home.Config.Index.AllFirms && !slices.Contains(home.Config.Index.Firms, firm.Name) {
			continue
		}
		file, err := referencefile.LoadForNode(filepath.Dir(home.Config.GenesisFile), home.Genesis, firm)
		if errors.Is(err, referencefile.ErrOriginUndeclared) {
			return append(problems, err)
		}
		if err == nil {
			err = file.CheckCoverage()
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("the earlier references of %s are unusable: %w", firm.Name, err))
		}
	}
	return problems
}
