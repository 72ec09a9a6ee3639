package scenario

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wallclock"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// NewNodeCommand returns the hidden command with which a scenario starts its validators.
func NewNodeCommand() *cobra.Command {
	var homeDirectory string
	var overrides []string
	command := &cobra.Command{
		Use: "node --home DIR", Short: "Run one validator of a scenario", Args: cobra.NoArgs, Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			home, err := config.LoadHome(homeDirectory, overrides...)
			if err != nil {
				return err
			}
			handler := slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: home.Config.Log.GetLevel()})
			return runProcess(command.Context(), home, slog.New(handler).With("node", home.Config.Name))
		},
	}
	command.Flags().StringVar(&homeDirectory, "home", "", "`DIR` that holds config.toml")
	command.Flags().StringArrayVar(&overrides, "set", nil, "override a key of config.toml, as `KEY=VALUE`")
	return command
}

// process is the production node of one validator, inside the network and the behavior of the plan.
type process struct {
	home       *config.Home
	logger     *slog.Logger
	validators *types.ValidatorSet
	self       int
	isFaulty   bool
	planReader planReader
	plan       atomic.Pointer[plan]
	// network is the real one. It is set before replica.
	network  transport.Network
	replica  atomic.Pointer[replica.Replica]
	twin     atomic.Pointer[replica.Replica]
	attacker atomic.Pointer[attacker]
	actOnce  sync.Once
	recorder signatureRecorder
}

func runProcess(ctx context.Context, home *config.Home, logger *slog.Logger) error {
	p := &process{home: home, logger: logger, validators: home.Genesis.Validators, planReader: planReader{directory: os.Getenv(directoryVariable)}}
	if p.planReader.directory == "" {
		return errors.New("this command is for the processes of a scenario; run a real node with \"zuvaro node\"")
	}
	if err := p.refreshPlan(); err != nil {
		return err
	}
	wallclock.GetTime = func() time.Time { return time.Now().Add(p.plan.Load().ClockOffsets[home.Config.Name]) }
	p.self, _ = p.validators.FindNodeKey(home.NodeKey.GetPublicKey())
	p.isFaulty = slices.Contains(p.plan.Load().Faulty, p.self)
	home.Config.Index.AllFirms = home.Config.Index.AllFirms || slices.Contains(p.plan.Load().Indexers, p.self)
	group, ctx := errgroup.WithContext(ctx)
	options := node.Options{
		Logger: logger, InterceptMessage: p.interceptMessage,
		WrapNetwork: func(network transport.Network) transport.Network {
			p.network = network
			if roundTrips := p.plan.Load().SiteRoundTrips; roundTrips != nil {
				p.network = newDistantNetwork(ctx, network, p.validators, p.self, roundTrips)
			}
			return &sideNetwork{process: p}
		},
		OnStart: func(started *replica.Replica) {
			if p.replica.Swap(started) == nil {
				group.Go(func() error { return p.followPlan(ctx, group) })
			}
		},
	}
	if p.isFaulty {
		options.WrapEvidence = func(source assembly.EvidenceSource) assembly.EvidenceSource {
			return &censor{EvidenceSource: source, process: p}
		}
	}
	group.Go(func() error { return node.Run(ctx, home, options) })
	return group.Wait()
}

func (p *process) refreshPlan() error {
	current, err := p.planReader.readIfChanged()
	if current != nil && err == nil {
		p.plan.Store(current)
	}
	return err
}

// getHeight returns the height that the validator's first replica decides, or 0 before it has started.
func (p *process) getHeight() types.Height {
	if started := p.replica.Load(); started != nil {
		return started.State.GetView().GetHeight()
	}
	return 0
}

func (p *process) getPeer(index int) transport.PeerID {
	return p.validators.GetValidator(index).NodeKey
}

// followPlan keeps the plan current, and starts each misbehavior of a faulty validator when it is due.
func (p *process) followPlan(ctx context.Context, group *errgroup.Group) error {
	ticker := time.NewTicker(planPollInterval)
	defer ticker.Stop()
	var hasTwin, isFlooding, isAttacking bool
	for sentCount := 0; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if err := p.refreshPlan(); err != nil {
			return err
		}
		current := p.plan.Load()
		split := p.getSplit()
		if split != nil && p.getHeight() == split.Height && !slices.Contains(split.SecondSide, p.self) {
			batch, err := types.DecodeBundle(split.FirstSideBatch)
			if err != nil {
				return err
			}
			_ = p.replica.Load().Mempool.SubmitBundle(batch) // It is refused once it is held or committed.
		}
		if !p.isFaulty {
			continue
		}
		if !hasTwin && split != nil {
			hasTwin = true
			group.Go(func() error { return p.runTwin(ctx) })
		}
		if !isFlooding && current.Flood != nil {
			isFlooding = true
			group.Go(func() error { return p.runFlood(ctx, current) })
		}
		if !isAttacking && current.Attack != nil {
			isAttacking = true
			group.Go(func() error { return p.runAttacker(ctx, current.Attack.Name) })
		}
		for ; sentCount < len(current.Votes) && current.Votes[sentCount].AtHeight <= p.getHeight(); sentCount++ {
			p.sendVote(&current.Votes[sentCount])
		}
	}
}

func (p *process) sendVote(planned *plannedVote) {
	if !planned.Vote.Signers.Contains(p.self) {
		return
	}
	payload := (&consensus.VoteMessage{Vote: planned.Vote}).Encode()
	for _, recipient := range planned.Recipients {
		p.network.Send(p.getPeer(recipient), transport.Consensus, payload)
	}
}
