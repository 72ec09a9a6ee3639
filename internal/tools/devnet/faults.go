package devnet

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
)

// Fault is one row of a fault schedule.
type Fault struct {
	Offset time.Duration
	Action string
	Names  []string
}

var faultActions = map[string]func(*Devnet, context.Context, ...string) error{
	"kill":      (*Devnet).Kill,
	"stop":      (*Devnet).Stop,
	"restart":   (*Devnet).Restart,
	"pause":     func(d *Devnet, _ context.Context, names ...string) error { return d.Pause(names...) },
	"resume":    func(d *Devnet, _ context.Context, names ...string) error { return d.Resume(names...) },
	"wipe":      func(d *Devnet, _ context.Context, names ...string) error { return d.Wipe(names...) },
	"partition": func(d *Devnet, _ context.Context, names ...string) error { return d.Partition(names...) },
	"heal":      func(d *Devnet, _ context.Context, _ ...string) error { return d.Heal() },
}

// ReadFaults reads a file with the columns offset_ms, action and validators, and sorts it by offset.
func ReadFaults(input io.Reader, _ tablefile.Options) ([]Fault, error) {
	var faults []Fault
	err := tablefile.ScanRows(input, []string{"offset_ms", "action", "validators"}, func(cells []string) error {
		offset, err := tablefile.ParseOffset(cells[0])
		if err != nil {
			return fmt.Errorf("offset_ms %q %w", cells[0], err)
		}
		fault := Fault{offset, strings.ToLower(cells[1]), strings.Fields(cells[2])}
		if faultActions[fault.Action] == nil {
			return fmt.Errorf("action %q is not one of %s", cells[1], strings.Join(slices.Sorted(maps.Keys(faultActions)), ", "))
		}
		if len(fault.Names) == 0 && fault.Action != "heal" {
			return fmt.Errorf("action %s lists no validator", fault.Action)
		}
		faults = append(faults, fault)
		return nil
	})
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Offset, b.Offset) })
	return faults, err
}

// CheckFaults refuses a sorted schedule that names an unknown validator or wipes a running one.
func CheckFaults(faults []Fault, validators []tablefile.Validator) error {
	isRunning := make(map[string]bool, len(validators))
	for _, validator := range validators {
		isRunning[validator.Name] = true
	}
	for _, fault := range faults {
		for _, name := range fault.Names {
			wasRunning, isKnown := isRunning[name]
			switch {
			case !isKnown:
				return fmt.Errorf("%s at offset_ms %d: no validator is named %q", fault.Action, fault.Offset.Milliseconds(), name)
			case fault.Action == "wipe" && wasRunning:
				return fmt.Errorf("wipe at offset_ms %d: %s is running; add a kill before it", fault.Offset.Milliseconds(), name)
			case fault.Action == "kill" || fault.Action == "stop" || fault.Action == "restart":
				isRunning[name] = fault.Action == "restart"
			}
		}
	}
	return nil
}

// PlanFaults plans the partitions of a schedule. It must precede Start.
func (d *Devnet) PlanFaults(faults []Fault) error {
	var partitions [][]string
	for _, fault := range faults {
		if fault.Action == "partition" {
			partitions = append(partitions, fault.Names)
		}
	}
	return d.PlanPartitions(partitions)
}

// ApplyFault performs the fault's action now.
func (d *Devnet) ApplyFault(ctx context.Context, fault Fault) error {
	action := faultActions[fault.Action]
	if action == nil {
		return fmt.Errorf("unknown fault action %q", fault.Action)
	}
	return action(d, ctx, fault.Names...)
}
