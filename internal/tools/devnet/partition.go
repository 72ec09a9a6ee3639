package devnet

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// maxDialersPerProcess bounds the (source, target) pairs of one relay process. Each takes two sockets, and
// one more for each redial during a partition.
const maxDialersPerProcess = 1500

// partitionPlan routes through relays exactly those links that some planned partition cuts. Nodes on the
// same side of every planned partition form a class and share one relay for each target.
type partitionPlan struct {
	// classes maps a node's name to one character for each planned partition: its side.
	classes   map[string]string
	addresses map[relayedLink]string

	// mutex serializes the requests to the processes.
	mutex     sync.Mutex
	processes map[*relayProcess][]relayedLink
}

type relayedLink struct {
	sourceClass, target string
}

func newPartitionPlan(nodes []Node, partitions [][]string) (*partitionPlan, error) {
	plan := &partitionPlan{classes: map[string]string{}, addresses: map[relayedLink]string{}, processes: map[*relayProcess][]relayedLink{}}
	classSizes := map[string]int{}
	for _, node := range nodes {
		sides := make([]byte, len(partitions))
		for index, names := range partitions {
			if slices.Contains(names, node.Name) {
				sides[index] = 1
			}
		}
		plan.classes[node.Name] = string(sides)
		classSizes[string(sides)]++
	}
	var links []relayedLink
	var targets []string
	dialerCount := 0
	for index, target := range nodes {
		for _, class := range slices.Sorted(maps.Keys(classSizes)) {
			if class != plan.classes[target.Name] {
				links, targets = append(links, relayedLink{class, target.Name}), append(targets, target.PeerAddress)
				dialerCount += classSizes[class]
			}
		}
		if dialerCount >= maxDialersPerProcess || (dialerCount > 0 && index == len(nodes)-1) {
			if err := plan.startProcess(links, targets); err != nil {
				plan.close()
				return nil, err
			}
			links, targets, dialerCount = nil, nil, 0
		}
	}
	return plan, nil
}

func (p *partitionPlan) startProcess(links []relayedLink, targets []string) error {
	process, addresses, err := startRelayProcess(targets)
	if err != nil {
		return err
	}
	p.processes[process] = links
	for index, link := range links {
		p.addresses[link] = addresses[index]
	}
	return nil
}

// getOverrides returns the config overrides that send a node's planned links through their relays.
func (p *partitionPlan) getOverrides(name string) []string {
	var overrides []string
	for link, address := range p.addresses {
		if link.sourceClass == p.classes[name] {
			overrides = append(overrides, fmt.Sprintf("peer.address_overrides.%q=%q", link.target, address))
		}
	}
	return overrides
}

// apply blocks the links between names and all other nodes, and unblocks every other link.
func (p *partitionPlan) apply(names []string) error {
	isClassListed := map[string]bool{}
	for _, name := range names {
		class, isPlanned := p.classes[name]
		if !isPlanned {
			return fmt.Errorf("no partition of %s was planned before the nodes started", name)
		}
		isClassListed[class] = true
	}
	for name, class := range p.classes {
		if isClassListed[class] && !slices.Contains(names, name) {
			return fmt.Errorf("the partition of %v was not planned before the nodes started, so its links have no relays", names)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var errs []error
	for process, links := range p.processes {
		isBlocked := make([]bool, len(links))
		for index, link := range links {
			isBlocked[index] = isClassListed[link.sourceClass] != isClassListed[p.classes[link.target]]
		}
		_, err := process.sendRequest(isBlocked)
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (p *partitionPlan) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for process := range p.processes {
		process.close()
	}
	clear(p.processes)
}
