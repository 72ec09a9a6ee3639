package simulator

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// lastRound is the round of the events that concern a whole height.
const lastRound = types.Round(math.MaxUint32)

// eventOrder is the order of the events of one position in the output.
var eventOrder = []string{"proposal", "prevote", "precommit", "timeout", "complaint", "commit", "confirm", "convicted", "demoted", "absent", "next validators"}

type event struct {
	position     consensus.Position
	kind, object string
}

// route is a first transmission of a vote or a sum.
type route struct {
	step     string
	position consensus.Position
	sender   int
	isSum    bool
}

// transcript collects what the nodes sign and commit. It omits times, retries and probes, so that only a change of a rule changes it.
type transcript struct {
	cluster *cluster
	// actors holds the nodes of each event, and reported those that takeLines has returned.
	actors, reported map[event]keySet
	recipients       map[route]keySet
	blockNames       map[types.Hash]string
	tips             map[*node]types.Height
}

func newTranscript(c *cluster) *transcript {
	return &transcript{
		cluster: c, actors: map[event]keySet{}, reported: map[event]keySet{}, recipients: map[route]keySet{},
		blockNames: map[types.Hash]string{}, tips: map[*node]types.Height{},
	}
}

func getLetter(named *node) string { return string(rune('A' + named.identity)) }

func (t *transcript) listLetters(keys keySet) string {
	var letters []string
	for _, member := range t.cluster.nodes {
		if keys.contains(member.identity) {
			letters = append(letters, getLetter(member))
		}
	}
	return strings.Join(letters, " ")
}

func (t *transcript) addEvent(added event, actor *node) { t.actors[added] |= newKeySet(actor.identity) }

func (t *transcript) recordMessage(message *simnet.Message) {
	sender := t.cluster.nodes[message.From.Label]
	switch decoded := decodeConsensusMessage(message).(type) {
	case *consensus.ProposalMessage:
		if !decoded.IsForwarded && !decoded.IsRelayed {
			t.recordProposal(sender, decoded)
		}
	case *consensus.VoteMessage:
		vote := decoded.Vote
		signed := event{position: consensus.Position{Height: vote.Height, Round: vote.Round}, kind: vote.Type.String(), object: t.blockNames[vote.ValueHash]}
		if !decoded.IsRetry {
			t.recipients[route{signed.kind, signed.position, sender.identity, decoded.IsSum}] |= newKeySet(message.To.Label)
		}
		if vote.Type == types.Confirm {
			signed.position.Round = lastRound
		}
		if !decoded.IsSum {
			t.addEvent(signed, sender)
		}
	case *consensus.ComplaintMessage:
		if complaint := decoded.Complaint; complaint.Signers.GetCount() == 1 {
			validators := t.cluster.commits.views[complaint.Height].Validators.GetValidators()
			accused := validators[slices.IndexFunc(validators, func(validator types.Validator) bool { return validator.Firm == complaint.Firm })]
			t.addEvent(event{consensus.Position{Height: complaint.Height, Round: lastRound}, "complaint", "about " + getLetter(t.cluster.findNode(accused.NodeKey))}, sender)
		}
	}
}

// recordProposal names a new block after its height, with a prime for each earlier block of that height.
func (t *transcript) recordProposal(proposer *node, proposal *consensus.ProposalMessage) {
	header := &proposal.Manifest.Header
	hash := header.Payload.GetHash()
	if t.blockNames[hash] == "" {
		name := fmt.Sprint("block", header.Context.Height)
		for slices.Contains(slices.Collect(maps.Values(t.blockNames)), name) {
			name += "'"
		}
		t.blockNames[hash] = name
	}
	object := t.blockNames[hash]
	if proposal.Polka != nil {
		object += fmt.Sprint(" with the polka of round ", proposal.Polka.Round)
	}
	t.addEvent(event{consensus.Position{Height: header.Context.Height, Round: proposal.Round}, "proposal", object}, proposer)
}

// recordCommits adds the commits since the last call. A node that commits a height again, after it lost its data, is reported again.
func (t *transcript) recordCommits() {
	for _, member := range t.cluster.nodes {
		for height := t.tips[member] + 1; height <= member.getTip(); height++ {
			position := consensus.Position{Height: height, Round: lastRound}
			commit := event{position, "commit", t.blockNames[t.cluster.commits.proofs[height].Header.Payload.GetHash()]}
			t.addEvent(commit, member)
			t.reported[commit] &^= newKeySet(member.identity)
			t.recordChanges(position, t.cluster.commits.views[height], t.cluster.commits.views[height+1])
		}
		if member.status.Position.Height > 0 {
			t.tips[member] = member.getTip()
		}
	}
}

// recordChanges adds what the block between view and next does to the schedule.
func (t *transcript) recordChanges(position consensus.Position, view, next *schedule.View) {
	for index, validator := range next.Validators.GetValidators() {
		member := t.cluster.findNode(validator.NodeKey)
		if next.Validators.GetHash() != view.Validators.GetHash() {
			t.addEvent(event{position: position, kind: "next validators"}, member)
			continue
		}
		if next.Demoted.Contains(index) && !view.Demoted.Contains(index) {
			t.addEvent(event{position: position, kind: "demoted"}, member)
		}
		if next.Absent.Contains(index) && !view.Absent.Contains(index) {
			t.addEvent(event{position: position, kind: "absent"}, member)
		}
		for offense, height := range t.cluster.offenses.commitHeights {
			if height == position.Height && offense.Validator == modelscheme.Key(member.identity).GetPublicKey() {
				t.addEvent(event{position, "convicted", fmt.Sprintf("of %s at height %d", offense.Class, offense.Height)}, member)
			}
		}
	}
}

// takeLines returns the unreported events up to last, in the order of the protocol.
func (t *transcript) takeLines(last consensus.Position) (lines []string) {
	for _, next := range slices.SortedFunc(maps.Keys(t.actors), func(left, right event) int {
		return cmp.Or(left.position.Compare(right.position), slices.Index(eventOrder, left.kind)-slices.Index(eventOrder, right.kind), cmp.Compare(left.object, right.object))
	}) {
		if actors := t.actors[next] &^ t.reported[next]; actors != 0 && next.position.Compare(last) <= 0 {
			label := fmt.Sprint(next.position.Height)
			if next.position.Round != lastRound {
				label += fmt.Sprint("/", next.position.Round)
			}
			lines = append(lines, fmt.Sprintf("%-5s %s: %s", label, strings.TrimSpace(next.kind+" "+next.object), t.listLetters(actors)))
			t.reported[next] |= actors
		}
	}
	return lines
}

// describeRoutes lists to whom each node first sent its vote of step at position, and then its group's sum.
func (t *transcript) describeRoutes(step string, position consensus.Position) (lines []string) {
	for _, content := range []string{"vote", "sum"} {
		for _, sender := range t.cluster.nodes {
			if recipients := t.recipients[route{step, position, sender.identity, content == "sum"}]; recipients != 0 {
				lines = append(lines, fmt.Sprintf("%s of %s -> %s", content, getLetter(sender), t.listLetters(recipients)))
			}
		}
	}
	return lines
}
