package node

import (
	"cmp"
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
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/p2p"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/signermark"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// surveyTimeout is how long RecreateSignerRecord listens for answers. It never ends early, because unknown nodes dial at their own pace.
	surveyTimeout = 8 * time.Second
	// On a slow network it listens for up to maxSurveyTimeout, while a silent validator accepts connections within surveyConnectTimeout.
	// A refusal would advise giving up that validator's blocks.
	maxSurveyTimeout     = time.Minute
	surveyConnectTimeout = 15 * time.Second
	surveyPollInterval   = 100 * time.Millisecond
)

// Declarations are an operator's statements of what the network cannot show.
type Declarations struct {
	// LostPeers holds the names of validators, and the node keys of other peers, whose blocks are given up, whatever they answer.
	LostPeers []string
	// IgnoresUnknownNodes gives up the blocks of every node outside the validator sets.
	IgnoresUnknownNodes bool
	// AgreedHeight is the last height that the chain committed, by the firms' own records. It is required.
	AgreedHeight *types.Height
	// AcceptsDoubleSigningRisk is required: a signer mark can be stale, so it only ever refuses.
	AcceptsDoubleSigningRisk bool
}

// ErrRiskNotAccepted refuses a new signer record unless Declarations.AcceptsDoubleSigningRisk is set.
var ErrRiskNotAccepted = errors.New("if its signer mark is lost or stale, the validator does not know what it has signed, and may be named")

// survey holds what a stopped validator without a signer record knows, and what its peers answer.
type survey struct {
	Declarations
	tip types.Height
	// mark is the higher of the signer mark and a restored signer record, or a new record if neither exists.
	mark              *consensus.VotingState
	hasRestoredRecord bool
	// sets are those of the two heights after tip.
	sets    []*types.ValidatorSet
	answers map[transport.PeerID]health.Answer
}

// RecreateSignerRecord creates a signer record for the stopped validator of home, which has lost its own or has a restored one, and returns its tip.
// With that record the validator vouches that the chain ends there. So this refuses while another node may hold a later block,
// or a signer mark or an archive shows one. The next start raises the new record to the mark.
func RecreateSignerRecord(ctx context.Context, home *config.Home, declarations Declarations) (types.Height, error) {
	s := &survey{Declarations: declarations}
	if err := s.readTipWithoutRecord(home); err != nil {
		return 0, err
	}
	if err := s.checkDeclarations(); err != nil {
		return 0, err
	}
	if err := s.checkArchive(ctx, home); err != nil {
		return 0, err
	}
	if err := s.collectAnswers(ctx, home); err != nil {
		return 0, err
	}
	if err := s.checkAnswers(); err != nil {
		return 0, err
	}
	if !s.hasRestoredRecord {
		if err := CreateSignerRecord(home.Config.DataDirectory); err != nil {
			return 0, err
		}
	}
	return s.tip, s.replaceMark(home)
}

// replaceMark writes an original mark file, with which the next start uses the record.
func (s *survey) replaceMark(home *config.Home) error {
	file, _, err := signermark.Open(vfs.OS{}, home.Config.SignerMarkFile, home.Genesis.GetChainID())
	if err != nil {
		return err
	}
	return errors.Join(file.Write(*s.mark), file.Close())
}

func (s *survey) readTipWithoutRecord(home *config.Home) (err error) {
	log, err := store.Open(vfs.OS{}, home.Config.DataDirectory, home.Config.Storage.GetStoreOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	s.tip = log.GetTip()
	if err := s.checkMark(home, log); err != nil {
		return err
	}
	lightClient, err := verify.NewLightClient(home.Genesis, types.BLSScheme{})
	if err != nil {
		return err
	}
	proofs, err := log.GetEpochProofs()
	// This comes first, because no peer repairs a gap among the proofs of heights that every node has lost.
	if count := len(proofs); count > 0 && proofs[count-1].Header.Context.Height > s.tip {
		return fmt.Errorf("height %d is certified, and this node is at %d: start this node, and let it catch up first. Only if no node, backup or "+
			"archive has these blocks, give them up: stop every node, and on each move the proofs of heights above %[2]d out of data/epochs",
			proofs[count-1].Header.Context.Height, s.tip)
	}
	if err := errors.Join(err, lightClient.RestoreEpochProofs(proofs)); err != nil {
		return fmt.Errorf("start this node, and let it repair its epoch proofs first: %w", err)
	}
	for _, height := range []types.Height{s.tip + 1, s.tip + 2} {
		validators, err := lightClient.GetValidators(height)
		if err != nil {
			return err
		}
		s.sets = append(s.sets, validators)
	}
	return nil
}

// readMark sets s.mark, and returns the witnesses. It refuses a signer record that the node would use.
func (s *survey) readMark(home *config.Home, log *store.Store, tipContext *types.Context) (*signermark.Witnesses, error) {
	file, mark, err := signermark.Open(vfs.OS{}, home.Config.SignerMarkFile, home.Genesis.GetChainID(), log.ListOriginPaths()...)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	witnesses := signermark.OpenWitnesses(vfs.OS{}, home.ListWitnessDirectories(), home.Genesis.GetChainID(), home.NodeKey.GetPublicKey())
	s.mark = cmp.Or(mark, consensus.NewVotingState())
	if log.GetVotingState() != nil {
		record, err := consensus.DecodeVotingState(log.GetVotingState())
		if err != nil {
			return nil, err
		}
		if s.hasRestoredRecord = file.CheckRecord(record, mark, &witnesses, tipContext) != nil; !s.hasRestoredRecord {
			return nil, fmt.Errorf("data directory %s already has a signer record", home.Config.DataDirectory)
		}
		if mark == nil {
			s.mark = record
		}
	}
	return &witnesses, nil
}

// checkMark requires that log leads to the marked context, and to the height of every witness.
func (s *survey) checkMark(home *config.Home, log *store.Store) error {
	var tipContext types.Context
	if s.tip > 0 {
		commit, err := log.ReadCommit(s.tip)
		if err != nil {
			return fmt.Errorf("start this node, and let it repair height %d first: %w", s.tip, err)
		}
		tipContext = commit.NextContext
	}
	witnesses, err := s.readMark(home, log, &tipContext)
	if err != nil {
		return err
	}
	if !s.AcceptsDoubleSigningRisk {
		return ErrRiskNotAccepted
	}
	mark, path := s.mark, home.Config.SignerMarkFile
	markedHeight, markedPath := mark.Position.Height, path
	if witnesses.Height > markedHeight {
		markedHeight, markedPath = witnesses.Height, witnesses.Path
	}
	if markedHeight-1 > s.tip {
		return fmt.Errorf("the signer mark %s shows that height %d was committed, and this node is at %d: start this node, and let it catch up from a "+
			"node, backup or archive that has that height. If no copy survives, found a successor chain", markedPath, markedHeight-1, s.tip)
	}
	if markedHeight > mark.Position.Height { // Only a witness knows of the last votes, which were at the tip or below it.
		s.mark = &consensus.VotingState{Position: consensus.Position{Height: s.tip + 1}, ContextHash: tipContext.GetHash(), ParentTime: tipContext.ParentTime, Jumps: mark.Jumps}
		if s.tip == 0 {
			s.mark = consensus.NewVotingState()
		}
	}
	// If a state sync has skipped the marked height, the signer compares the times, as after any state sync.
	parent, err := log.ReadCommit(mark.Position.Height - 1)
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	if err == nil && parent.NextContext.GetHash() != mark.ContextHash {
		return fmt.Errorf("this node's block %d is on another branch than the signer mark %s: empty its data directory, and let it catch up from "+
			"a node of the marked branch. If no copy survives, found a successor chain", mark.Position.Height-1, path)
	}
	return err
}

// checkArchive asks the one copy of the chain that is meant to outlast the machine.
func (s *survey) checkArchive(ctx context.Context, home *config.Home) error {
	settings := home.Config.Archive
	if settings.Location == "" {
		return nil
	}
	bucket, err := archive.OpenBucket(settings)
	if err != nil {
		return err
	}
	height, err := archive.ReadCommittedHeight(ctx, bucket, home.Genesis.GetChainID())
	if err != nil {
		return fmt.Errorf("the archive %s may hold blocks above height %d: %w. Make it readable. "+
			"Only if it is lost or was never written, pass --set archive.location= --set archive.writer= --set archive.retain_heights=0",
			settings.Location, s.tip, err)
	}
	if height > s.tip {
		return fmt.Errorf("the archive %s has height %d, and this node is at %d: run zuvaro archive restore, or let it catch up from a node that has that height. "+
			"If no copy of those blocks survives, found a successor chain", settings.Location, height, s.tip)
	}
	return nil
}

// getNames returns the names of the validators of both sets, by node key.
func (s *survey) getNames() map[transport.PeerID]string {
	names := map[transport.PeerID]string{}
	for _, validators := range s.sets {
		for _, validator := range validators.GetValidators() {
			names[validator.NodeKey] = validator.Name
		}
	}
	return names
}

func (s *survey) checkAnswers() error {
	return cmp.Or(s.checkDeclarations(), s.checkValidators(), s.checkUnknownValidators(), s.checkCommittedHeights(), s.requireAgreedHeight())
}

func (s *survey) checkDeclarations() error {
	if s.AgreedHeight != nil && *s.AgreedHeight != s.tip {
		return fmt.Errorf("the agreed height is %d, and this node is at %d: let it catch up from a node that has that height", *s.AgreedHeight, s.tip)
	}
	names := slices.Collect(maps.Values(s.getNames()))
	for _, name := range s.LostPeers {
		if !slices.Contains(names, name) && new(transport.PeerID).UnmarshalText([]byte(name)) != nil {
			return fmt.Errorf("lost validator %q is not in the validator set of height %d, and is no node key", name, s.tip+1)
		}
	}
	return nil
}

// listSilentNames returns the validators that have neither answered nor been declared lost.
func (s *survey) listSilentNames() (silentNames []string) {
	for key, name := range s.getNames() {
		if _, hasAnswered := s.answers[key]; !hasAnswered && !slices.Contains(s.LostPeers, name) {
			silentNames = append(silentNames, name)
		}
	}
	slices.Sort(silentNames)
	return silentNames
}

func (s *survey) checkValidators() error {
	for key, name := range s.getNames() {
		if height := s.answers[key].Height; height > s.tip && !slices.Contains(s.LostPeers, name) {
			return fmt.Errorf("%s says that it is at height %d, and this node is at %d: start this node, and let it catch up first. "+
				"Only if %s cannot supply these blocks, give them up by naming it with --lost-validators", name, height, s.tip, name)
		}
	}
	if silentNames := s.listSilentNames(); len(silentNames) > 0 {
		return fmt.Errorf("no answer from %s, which may hold acknowledged blocks above height %d: start each, or name it with --lost-validators "+
			"if its data is lost for good", strings.Join(silentNames, ", "), s.tip)
	}
	return nil
}

func (s *survey) checkUnknownValidators() error {
	names := s.getNames()
	for key, answer := range s.answers {
		if names[key] == "" && answer.Height > s.tip && !s.IgnoresUnknownNodes && !slices.Contains(s.LostPeers, key.String()) {
			return fmt.Errorf("a node with key %s says that it is at height %d, and this node is at %d. It may be a validator that joined later: "+
				"add it to peer.bootstrap_peers, start this node, and let it catch up first. Only if it cannot supply these blocks, give them up "+
				"by naming its key with --lost-validators or, if new keys keep appearing, with --ignore-unknown-nodes", key, answer.Height, s.tip)
		}
	}
	return nil
}

// checkCommittedHeights finds the peers that have lost later blocks too, but still know of them.
func (s *survey) checkCommittedHeights() error {
	names := s.getNames()
	for key, answer := range s.answers {
		name := cmp.Or(names[key], key.String())
		if answer.CommittedHeight > s.tip && !slices.Contains(s.LostPeers, name) && (names[key] != "" || !s.IgnoresUnknownNodes) {
			return fmt.Errorf("%s knows from its signer mark, its archive or a certificate that height %d was committed, and this node is at %d: catch up from a "+
				"node, backup or archive that has that height. If no copy survives, found a successor chain. Only if the claim is false, name %[1]s with --lost-validators",
				name, answer.CommittedHeight, s.tip)
		}
	}
	return nil
}

// requireAgreedHeight applies whatever the peers answer: a restored backup and a liar answer like a disk that was kept.
func (s *survey) requireAgreedHeight() error {
	if s.AgreedHeight != nil {
		return nil
	}
	return fmt.Errorf("no node that answers is above this node's height %d, but that does not show that the chain ended there. "+
		"A validator that joined later is not among those asked (%s), and may hold acknowledged blocks. Compare with every firm's last validator "+
		"and latest receipt. Catch up from any later one through peer.bootstrap_peers, and then pass the last height with --agreed-height",
		s.tip, strings.Join(slices.Sorted(maps.Values(s.getNames())), ", "))
}

// collectAnswers takes the stopped node's place in the network. It admits every key, because a validator that joined above the
// tip is unknown here and dials this node. A peer learns only the tip.
func (s *survey) collectAnswers(ctx context.Context, home *config.Home) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", home.Config.Peer.ListenAddress)
	if err != nil {
		return err
	}
	var prober *health.Prober
	network, err := p2p.New(p2p.Config{
		ChainID: home.Genesis.GetChainID(), NodeKey: home.NodeKey, Listener: listener, Logger: slog.New(slog.DiscardHandler),
		AdmitFollower: func(transport.PeerID) bool { return true },
		OnMessage: func(peer transport.PeerID, channel transport.Channel, payload []byte) {
			if channel == transport.Health {
				prober.HandleMessage(peer, payload)
			}
		},
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	state := health.State{Height: s.tip, Obstacle: health.MissingSignerRecord}
	prober = health.NewSurveyProber(network, func() health.State { return state })
	peers := listPeers(home.Config.Peer.AddressOverrides, nil, nil, s.sets...)
	network.SetPeers(peers)

	surveyContext, cancel := context.WithTimeout(ctx, maxSurveyTimeout)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { network.Run(surveyContext) })
	var unreachable sync.Map
	for _, peer := range peers {
		group.Go(func() {
			if connection, err := (&net.Dialer{Timeout: surveyConnectTimeout}).DialContext(surveyContext, "tcp", peer.Address); err == nil {
				connection.Close()
			} else {
				unreachable.Store(peer.ID, true)
			}
		})
	}
	names := s.getNames()
	isAwaited := func(peer p2p.Peer) bool {
		_, hasAnswered := s.answers[peer.ID]
		_, isUnreachable := unreachable.Load(peer.ID)
		return !hasAnswered && !slices.Contains(s.LostPeers, names[peer.ID]) && (!isUnreachable || network.IsConnected(peer.ID))
	}
	s.answers = map[transport.PeerID]health.Answer{home.NodeKey.GetPublicKey(): {State: state}}
	for endTime := time.Now().Add(surveyTimeout); (time.Now().Before(endTime) || slices.ContainsFunc(peers, isAwaited)) && wait.ForDelay(surveyContext, surveyPollInterval) == nil; {
		prober.ProbePeers(network.GetConnectedPeers())
		maps.Copy(s.answers, prober.GetSurveyAnswers())
	}
	return ctx.Err()
}
