package scenario

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/blackbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// faultyDirectoryName is the directory in a devnet that holds the plan of its FaultyGroup.
const faultyDirectoryName = "faulty"

// FaultyGroup controls the faulty validators of one machine in a devnet that a blackbox.Recorder loads.
// They always omit evidence from their blocks, and offend on request. Each offense is declared for the audit.
type FaultyGroup struct {
	run *run
}

// OpenFaultyGroup returns the group of the devnet in directory, which is empty before Start.
func OpenFaultyGroup(ctx context.Context, directory string) (_ *FaultyGroup, err error) {
	r := &run{ctx: ctx, random: rand.New(rand.NewPCG(1, 0))}
	if r.OutputDirectory, err = filepath.Abs(filepath.Join(directory, faultyDirectoryName)); err != nil {
		return nil, err
	}
	launch := devnet.LaunchOptions{IsDetached: true, Environment: []string{directoryVariable + "=" + r.getWorkPath("")}}
	if r.cluster, err = devnet.Open(directory, launch); err != nil {
		return nil, err
	}
	r.validators, r.ValidatorCount = r.cluster.Genesis.Validators, len(r.cluster.Nodes)
	return &FaultyGroup{r}, nil
}

// Start makes the named validators the group, and starts them as faulty ones. It kills those that run.
func (g *FaultyGroup) Start(names []string) error {
	r := g.run
	faulty, err := g.findIndexes(names)
	if err != nil {
		return err
	}
	r.plan = plan{Faulty: faulty, Censorship: new(censorshipPlan)}
	if err := errors.Join(r.cluster.Kill(r.ctx, names...), os.MkdirAll(r.getWorkPath(""), 0o700)); err != nil {
		return err
	}
	if err := r.publishPlan(); err != nil {
		return err
	}
	return r.cluster.Start(r.ctx, names...)
}

// SendDoubleVote makes a member send two prevotes of one step to the named recipients, or to all validators
// outside the group if there are none.
func (g *FaultyGroup) SendDoubleVote(name string, recipientNames []string) error {
	r := g.run
	indexes, err := g.findIndexes(append([]string{name}, recipientNames...))
	if err != nil {
		return err
	}
	if err := g.loadPlan(); err != nil {
		return err
	}
	signer, recipients := indexes[0], indexes[1:]
	if !slices.Contains(r.faulty, signer) {
		return fmt.Errorf("%s is not among this machine's faulty validators %v", name, r.getNames(r.faulty))
	}
	if len(recipients) == 0 {
		recipients = r.listOthers(r.faulty)
	}
	tip, err := r.getHeight(r.getWitness())
	if err != nil {
		return err
	}
	if err := g.declareOffenses(offense{name, tip, types.Equivocation.String()}); err != nil {
		return err
	}
	_, err = r.planDoubleVote(signer, tip, tip, recipients...)
	return err
}

// StartFlood makes all members send permutationCount proofs of their offenses, and invalid ones, within duration.
func (g *FaultyGroup) StartFlood(permutationCount int, duration time.Duration) error {
	r := g.run
	if err := g.loadPlan(); err != nil {
		return err
	}
	if r.plan.Flood != nil {
		return errors.New("the faulty validators have flooded already; start them again first")
	}
	offenses, err := r.writeFloodFamilies()
	if err != nil {
		return err
	}
	if err := g.declareOffenses(offenses...); err != nil {
		return err
	}
	r.plan.Flood = &floodPlan{PermutationCount: permutationCount, Duration: duration}
	return r.publishPlan()
}

// loadPlan prepares the run for an offense.
func (g *FaultyGroup) loadPlan() error {
	r := g.run
	current, err := (&planReader{directory: r.getWorkPath("")}).readIfChanged()
	if err != nil {
		return fmt.Errorf("read the plan, which starting the faulty validators writes: %w", err)
	}
	// The witness that serves commit proofs is a member, because only those are known to run.
	r.plan, r.faulty, r.branches = *current, current.Faulty, [][]int{current.Faulty}
	if r.anchor, err = verify.NewGenesisAnchor(r.cluster.Genesis, types.BLSScheme{}); err != nil {
		return err
	}
	if r.forger, err = newForger(r.cluster); err != nil {
		return err
	}
	config, err := client.LoadConfig(filepath.Join(r.cluster.Directory, devnet.ClientConfigFileName))
	if err != nil {
		return err
	}
	r.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: config.RootCAs}}, Timeout: stepTimeout}
	return nil
}

// declareOffenses takes the height of sending from the group's first member.
func (g *FaultyGroup) declareOffenses(offenses ...offense) error {
	tip, err := g.run.getHeight(g.run.getWitness())
	if err != nil {
		return err
	}
	for _, next := range offenses {
		sent := blackbox.SentOffense{Offense: blackbox.Offense{Validator: next.validator, Height: next.height, Class: next.class}, SentHeight: tip + 1}
		if err := blackbox.DeclareOffense(g.run.cluster.GetHomeDirectory(next.validator), sent); err != nil {
			return err
		}
	}
	return nil
}

func (g *FaultyGroup) findIndexes(names []string) (indexes []int, err error) {
	allNames := g.run.cluster.ListNames("")
	for _, name := range names {
		if _, err := g.run.cluster.FindNode(name); err != nil {
			return nil, err
		}
		indexes = append(indexes, slices.Index(allNames, name))
	}
	return indexes, nil
}
