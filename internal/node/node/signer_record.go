package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/p2p"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// surveyTimeout is how long RecreateSignerRecord waits for the validators' answers.
	surveyTimeout      = 8 * time.Second
	surveyPollInterval = 100 * time.Millisecond
)

// RecreateSignerRecord creates a signer record for the stopped validator of home, which has lost its own. With that record the
// validator vouches that the chain ends at its tip. So this refuses unless every other validator says that it has no later
// block, or is silent and in lostValidators.
func RecreateSignerRecord(ctx context.Context, home *config.Home, lostValidators []string) error {
	tip, validators, err := readTipWithoutRecord(home)
	if err != nil {
		return err
	}
	for _, name := range lostValidators {
		if !slices.ContainsFunc(validators.GetValidators(), func(validator types.Validator) bool { return validator.Name == name }) {
			return fmt.Errorf("lost validator %q is not in the validator set of height %d", name, tip+1)
		}
	}
	answers, err := surveyValidators(ctx, home, tip, validators)
	if err != nil {
		return err
	}
	var silentNames []string
	for _, validator := range validators.GetValidators() {
		if answer, hasAnswered := answers[validator.NodeKey]; answer.Height > tip {
			return fmt.Errorf("%s is at height %d, and this node at %d: start this node, and let it catch up first", validator.Name, answer.Height, tip)
		} else if !hasAnswered && !slices.Contains(lostValidators, validator.Name) {
			silentNames = append(silentNames, validator.Name)
		}
	}
	if len(silentNames) > 0 {
		return fmt.Errorf("no answer from %s, which may hold acknowledged blocks above height %d: start each, or name it with --lost-validators "+
			"if its data is lost for good", strings.Join(silentNames, ", "), tip)
	}
	return CreateSignerRecord(home.Config.DataDirectory)
}

// readTipWithoutRecord returns the tip of a data directory that has no signer record, and the validators of the next height.
func readTipWithoutRecord(home *config.Home) (_ types.Height, _ *types.ValidatorSet, err error) {
	log, err := store.Open(vfs.OS{}, home.Config.DataDirectory, home.Config.Storage.GetStoreOptions())
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if log.GetVotingState() != nil {
		return 0, nil, fmt.Errorf("data directory %s already has a signer record", home.Config.DataDirectory)
	}
	lightClient, err := verify.NewLightClient(home.Genesis, types.BLSScheme{})
	if err != nil {
		return 0, nil, err
	}
	proofs, err := log.GetEpochProofs()
	if err := errors.Join(err, lightClient.RestoreEpochProofs(proofs)); err != nil {
		return 0, nil, fmt.Errorf("start this node, and let it repair its epoch proofs first: %w", err)
	}
	if count := len(proofs); count > 0 && proofs[count-1].Header.Context.Height > log.GetTip() {
		return 0, nil, fmt.Errorf("height %d is certified, and this node is at %d: start this node, and let it catch up first",
			proofs[count-1].Header.Context.Height, log.GetTip())
	}
	validators, err := lightClient.GetValidators(log.GetTip() + 1)
	return log.GetTip(), validators, err
}

// surveyValidators takes the stopped node's place in the network, and returns the answers of validators, its own included.
func surveyValidators(ctx context.Context, home *config.Home, tip types.Height, validators *types.ValidatorSet) (map[transport.PeerID]health.Answer, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", home.Config.Peer.ListenAddress)
	if err != nil {
		return nil, err
	}
	var prober *health.Prober
	network, err := p2p.New(p2p.Config{
		ChainID: home.Genesis.GetChainID(), NodeKey: home.NodeKey, Listener: listener, Logger: slog.New(slog.DiscardHandler),
		OnMessage: func(peer transport.PeerID, channel transport.Channel, payload []byte) {
			if channel == transport.Health {
				prober.HandleMessage(peer, payload)
			}
		},
	})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	state := health.State{Height: tip, Obstacle: health.MissingSignerRecord}
	prober = health.NewProber(network, func() health.State { return state })
	network.SetPeers(listPeers(home.Config.Peer.AddressOverrides, nil, validators))

	surveyContext, cancel := context.WithTimeout(ctx, surveyTimeout)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { network.Run(surveyContext) })
	answers := map[transport.PeerID]health.Answer{home.NodeKey.GetPublicKey(): {State: state}}
	isSilent := func(validator types.Validator) bool {
		_, hasAnswered := answers[validator.NodeKey]
		return !hasAnswered
	}
	for slices.ContainsFunc(validators.GetValidators(), isSilent) && wait.ForDelay(surveyContext, surveyPollInterval) == nil {
		maps.Copy(answers, prober.Probe(validators))
	}
	return answers, ctx.Err()
}
