package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// faultyFirmsFileName is the file in a workload that lists the faulty firms, one on each line.
const faultyFirmsFileName = "faulty_firms.txt"

// PrepareAttack chooses the faulty firms of the workload in directory by seed, gives their accounts to honest firms,
// and returns their names. It precedes the creation of the devnet, on every machine.
func PrepareAttack(directory string, seed uint64) ([]string, error) {
	path := filepath.Join(directory, faultyFirmsFileName)
	if _, err := os.Stat(path); err == nil {
		return nil, fmt.Errorf("%s exists, so the workload is prepared already", path)
	}
	init, err := readInitOptions(directory)
	if err != nil {
		return nil, err
	}
	r := &run{random: rand.New(rand.NewPCG(seed, 0))}
	if err := r.assignFaultyFirms(&init, directory); err != nil {
		return nil, err
	}
	return r.faultyFirms, os.WriteFile(path, []byte(strings.Join(r.faultyFirms, "\n")+"\n"), 0o644)
}

// DevnetAttack is one machine's part of an attack on a devnet that spans several machines.
type DevnetAttack struct {
	run *run
}

// OpenDevnetAttack opens a devnet that was created from a workload of PrepareAttack.
func OpenDevnetAttack(ctx context.Context, devnetDirectory, workloadDirectory string) (*DevnetAttack, error) {
	text, err := os.ReadFile(filepath.Join(workloadDirectory, faultyFirmsFileName))
	if err != nil {
		return nil, fmt.Errorf("read the faulty firms, which \"attack prepare\" writes: %w", err)
	}
	group, err := OpenFaultyGroup(ctx, devnetDirectory)
	if err != nil {
		return nil, err
	}
	group.run.faultyFirms = strings.Fields(string(text))
	group.run.faulty = group.run.listFaultyFirmValidators()
	return &DevnetAttack{group.run}, nil
}

// Start starts the faulty validators of host, or of all hosts if that is "", and returns their names. They follow the
// protocol until the load begins, and then run the attack of the scenario with name against an honest load of rate.
func (a *DevnetAttack) Start(name, host string, rate float64) ([]string, error) {
	entry, err := findDefinition(name)
	if err != nil {
		return nil, err
	}
	if entry.attack == nil {
		return nil, fmt.Errorf("scenario %q is not an attack on the wait", name)
	}
	r := a.run
	r.plan = plan{Faulty: r.faulty, Indexers: r.listOthers(r.faulty)[:1], Attack: &attackPlan{Name: name, Rate: rate, AwaitsLoad: true}}
	if err := os.MkdirAll(r.getWorkPath(""), 0o700); err != nil {
		return nil, err
	}
	if err := r.publishPlan(); err != nil {
		return nil, err
	}
	faultyNames := r.getNames(r.faulty)
	names := slices.DeleteFunc(r.cluster.ListNames(host), func(name string) bool { return !slices.Contains(faultyNames, name) })
	return names, r.cluster.Restart(r.ctx, names...)
}

// RestrictLoad removes the faulty validators from the client configuration of this machine's devnet directory.
func (a *DevnetAttack) RestrictLoad() error {
	return a.run.restrictLoad(a.run.listOthers(a.run.faulty))
}
