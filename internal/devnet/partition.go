package devnet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// partitionPlan routes through relays exactly those links that some planned partition cuts. Nodes on the
// same side of every planned partition form a class and share one relay for each target.
type partitionPlan struct {
	// classes maps a node's name to one character for each planned partition: its side.
	classes map[string]string
	relays  map[relayedLink]*relay
}

type relayedLink struct {
	sourceClass, target string
}

func newPartitionPlan(nodes []Node, partitions [][]string) (*partitionPlan, error) {
	plan := &partitionPlan{classes: map[string]string{}, relays: map[relayedLink]*relay{}}
	for _, node := range nodes {
		var sides strings.Builder
		for _, names := range partitions {
			if slices.Contains(names, node.Name) {
				sides.WriteByte('1')
			} else {
				sides.WriteByte('0')
			}
		}
		plan.classes[node.Name] = sides.String()
	}
	for _, source := range nodes {
		for _, target := range nodes {
			link := relayedLink{plan.classes[source.Name], target.Name}
			if link.sourceClass == plan.classes[target.Name] || plan.relays[link] != nil {
				continue
			}
			linkRelay, err := newRelay(target.PeerAddress)
			if err != nil {
				plan.close()
				return nil, err
			}
			plan.relays[link] = linkRelay
		}
	}
	return plan, nil
}

// getOverrides returns the config overrides that send a node's planned links through their relays.
func (p *partitionPlan) getOverrides(name string) []string {
	var overrides []string
	for link, linkRelay := range p.relays {
		if link.sourceClass == p.classes[name] {
			overrides = append(overrides, fmt.Sprintf("peer.address_overrides.%q=%q", link.target, linkRelay.listener.Addr()))
		}
	}
	return overrides
}

// apply blocks the links between names and all other nodes, and unblocks every other link.
func (p *partitionPlan) apply(names []string) error {
	if len(names) > 0 && p.classes == nil {
		return errors.New("no partition was planned before the nodes started")
	}
	isClassListed := map[string]bool{}
	for _, name := range names {
		isClassListed[p.classes[name]] = true
	}
	for name, class := range p.classes {
		if isClassListed[class] && !slices.Contains(names, name) {
			return fmt.Errorf("the partition of %v was not planned before the nodes started, so its links have no relays", names)
		}
	}
	for link, linkRelay := range p.relays {
		linkRelay.setBlocked(isClassListed[link.sourceClass] != isClassListed[p.classes[link.target]])
	}
	return nil
}

func (p *partitionPlan) close() {
	for _, linkRelay := range p.relays {
		linkRelay.close()
	}
}
