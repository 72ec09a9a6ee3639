package scenario

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/bench"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// attackIntervalCount is the length of an attack, in block intervals.
	attackIntervalCount = 120
	// demotionPollIntervalCount is far below the length of a demotion.
	demotionPollIntervalCount = 20
	// firmDrawCount is the number of random choices of faulty firms, of which the most powerful is used.
	firmDrawCount  = 64
	attackLoadName = "attack"
	// Attackers act in the first attackHeights of every attackPeriodHeights, and behave well in the others.
	attackPeriodHeights, attackHeights = 40, 30
	// actLogName is the file that appears in a faulty validator's home at its first act.
	actLogName = "acts.log"
	// The targets for the honest firms' transfers during an attack.
	attackP99Target = 2 * time.Second
	attackMaxTarget = 3500 * time.Millisecond
)

// attack is a scenario in which whole firms, with just under a third of the power, try to delay the others'
// transfers. The honest firms own every account and use only honest nodes. The attack starts when their first
// transfer is due, and their summary goes to the output directory.
type attack struct {
	// newAttacker is called in the process of each faulty validator when the attack starts.
	newAttacker func(*process) attacker
	// check, if set, tests the attack's own promises after checkSchedule.
	check func(*run) error
}

// attacker is the misbehavior of one faulty validator, around its production node. Its methods run concurrently.
type attacker interface {
	// observeReceived sees each message before the node does. It must not keep payload.
	observeReceived(peer transport.PeerID, channel transport.Channel, payload []byte)
	// filterSent reports whether a message of the node is sent.
	filterSent(peer transport.PeerID, channel transport.Channel, payload []byte) bool
	// runAttack sends the attacker's own messages until ctx ends.
	runAttack(ctx context.Context) error
}

// passiveAttacker is the part of an attacker that only filters what its node sends.
type passiveAttacker struct{}

func (passiveAttacker) observeReceived(transport.PeerID, transport.Channel, []byte) {}

func (passiveAttacker) runAttack(context.Context) error { return nil }

// attackPlan starts the attack of the scenario with Name.
type attackPlan struct {
	Name string
	// Rate is that of the honest load, by which floods are scaled.
	Rate float64
}

func isAttackHeight(height types.Height) bool { return height%attackPeriodHeights < attackHeights }

func newAttackScenario(name, summary string, definedAttack attack) definition {
	return definition{
		name: name, summary: summary, attack: &definedAttack,
		getLoadDuration: func(options *Options) time.Duration { return attackIntervalCount * options.BlockInterval },
		execute:         func(r *run) error { return r.executeAttack(name, definedAttack) },
	}
}

// assignFaultyFirms chooses the faulty firms, and gives their accounts to honest ones, so that the whole rate is honest.
func (r *run) assignFaultyFirms(init *devnet.InitOptions) error {
	firmPowers, totalPower := map[string]types.Power{}, types.Power(0)
	for _, validator := range init.Validators {
		firmPowers[validator.Firm] += validator.Power
		totalPower += validator.Power
	}
	firms, bestPower := slices.Sorted(maps.Keys(firmPowers)), types.Power(0)
	for range firmDrawCount {
		var chosen []string
		var power types.Power
		for _, index := range r.random.Perm(len(firms)) {
			if extendedPower := power + firmPowers[firms[index]]; 3*extendedPower < totalPower {
				chosen, power = append(chosen, firms[index]), extendedPower
			}
		}
		if power > bestPower {
			r.faultyFirms, bestPower = chosen, power
		}
	}
	if bestPower == 0 {
		return errors.New("no firm holds under a third of the power; use more validators or another seed")
	}
	honestFirms := slices.DeleteFunc(firms, func(firm string) bool { return slices.Contains(r.faultyFirms, firm) })
	path := filepath.Join(r.getWorkPath(workloadName), bench.AccountsFileName)
	return tablefile.WriteFile(path, []string{"account", "firm", "asset", "balance"}, func(writer *tablefile.Writer) {
		for index := range init.Accounts {
			account := &init.Accounts[index]
			if offset := slices.Index(r.faultyFirms, account.Firm); offset >= 0 {
				account.Firm = honestFirms[offset%len(honestFirms)]
			}
			writer.WriteRow(strconv.FormatUint(uint64(account.ID), 10), account.Firm, account.Asset.GetCode(), account.Asset.FormatAmount(account.Balance))
		}
	})
}

func (r *run) executeAttack(name string, definedAttack attack) error {
	var faulty []int
	for index, validator := range r.validators.GetValidators() {
		if slices.Contains(r.faultyFirms, validator.Firm) {
			faulty = append(faulty, index)
		}
	}
	if err := r.startCluster(faulty); err != nil {
		return err
	}
	if err := r.restrictLoad(r.listOthers(faulty)); err != nil {
		return err
	}
	// A firm that was late while the cluster started would have no turn in the attack.
	if err := r.waitUntil("no faulty firm is demoted", func() (bool, error) {
		shares, err := r.observePassedOverFirms()
		return shares.demotedFaulty == 0, err
	}); err != nil {
		return err
	}
	r.demotedShare = 0
	// The load measures from its first transfer, so an attack that starts with it is measured from its first act.
	replay, err := r.startLoad(attackLoadName)
	if err != nil {
		return err
	}
	r.plan.Attack = &attackPlan{Name: name, Rate: r.Rate}
	startTime := time.Now()
	tip, err := r.getHeight(r.getWitness())
	if err = errors.Join(err, r.publishPlan()); err != nil {
		return err
	}
	r.attackStartHeight = tip
	if r.observeLoad(replay); replay.summary == nil {
		return errors.New("the load has no summary")
	}
	lastHeight, err := r.getHeight(r.getWitness())
	if err != nil {
		return err
	}
	elapsed := time.Since(startTime)
	r.checkTarget("p99_ms", float64(replay.summary.P99Ms), toMilliseconds(attackP99Target))
	r.checkTarget("max_ms", float64(replay.summary.MaxMs), toMilliseconds(attackMaxTarget))
	summary, err := os.ReadFile(filepath.Join(r.getWorkPath("load-"+attackLoadName), bench.SummaryFileName))
	if err != nil {
		return err
	}
	if err := errors.Join(r.writeOutput(bench.SummaryFileName, summary), r.checkActs(), r.checkSchedule(tip+1, lastHeight, elapsed)); err != nil || definedAttack.check == nil {
		return err
	}
	return definedAttack.check(r)
}

// observeLoad returns when replay ends. It looks for demotions meanwhile, because one can end before that.
func (r *run) observeLoad(replay *load) {
	for {
		select {
		case <-replay.done:
			return
		case <-time.After(demotionPollIntervalCount * r.BlockInterval):
			_, _ = r.observePassedOverFirms() // checkSchedule reports a witness that does not answer.
		}
	}
}

// checkActs fails if no faulty validator has misbehaved, or if one was convicted and so had no turns.
func (r *run) checkActs() error {
	if !slices.ContainsFunc(r.faulty, func(validator int) bool {
		_, err := os.Stat(filepath.Join(r.cluster.GetHomeDirectory(r.getName(validator)), actLogName))
		return err == nil
	}) {
		return errors.New("no faulty validator has acted")
	}
	return r.checkOffenseCount(r.getWitness(), 0)
}

// recordAct notes that the validator has misbehaved.
func (p *process) recordAct() {
	p.actOnce.Do(func() {
		if err := appendByte(filepath.Join(p.home.Directory, actLogName)); err != nil {
			p.logger.Error("cannot record an act", "error", err)
		}
	})
}

// decodeSent returns the message of a payload of the consensus channel, and otherwise nil.
func decodeSent(channel transport.Channel, payload []byte) consensus.Message {
	if channel != transport.Consensus {
		return nil
	}
	message, _ := consensus.DecodeMessage(payload) // The replica has just encoded it.
	return message
}

// runAttacker installs the attacker of the scenario with name, and runs it until ctx ends.
func (p *process) runAttacker(ctx context.Context, name string) error {
	entry, err := findDefinition(name)
	if err != nil {
		return err
	}
	started := entry.attack.newAttacker(p)
	p.attacker.Store(&started)
	return started.runAttack(ctx)
}
