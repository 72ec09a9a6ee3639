package simulator

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the expected output of the files in testdata/protocol")

const (
	protocolLinkDelay = time.Millisecond
	// protocolSettleTime lets the confirms of a commit arrive. It is far below the block interval.
	protocolSettleTime = 20 * protocolLinkDelay
)

// TestProtocol runs the text scenarios. testdata/protocol/README.md describes their commands.
func TestProtocol(t *testing.T) {
	paths := modelchain.Must(filepath.Glob("testdata/protocol/*.txt"))
	if len(paths) == 0 {
		t.Fatal("testdata/protocol has no scenario")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			expected := string(modelchain.Must(os.ReadFile(path)))
			if actual := runProtocolScenario(t, expected); *shouldUpdate {
				modelchain.Must(0, os.WriteFile(path, []byte(actual), 0o600))
			} else if actual != expected {
				t.Errorf("%s differs from this run, which -update would store:\n%s", path, actual)
			}
		})
	}
}

// runProtocolScenario returns text with the actual output, indented by a tab, after each command.
func runProtocolScenario(t *testing.T, text string) string {
	var output strings.Builder
	s := &protocolScenario{script: &script{t: t}, backups: map[*node]*crashfs.FS{}, drops: map[droppedStep]bool{}}
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "\t") {
			continue
		}
		output.WriteString(line)
		if fields := strings.Fields(line); len(fields) > 0 && !strings.HasPrefix(line, "#") {
			for _, result := range s.runCommand(fields[0], fields[1:]) {
				fmt.Fprintf(&output, "\t%s\n", result)
			}
			s.requireNoViolation()
		}
	}
	return output.String()
}

// protocolScenario interprets the commands of one file.
type protocolScenario struct {
	*script
	transcript *transcript
	backups    map[*node]*crashfs.FS
	drops      map[droppedStep]bool
	isolated   keySet
}

type droppedStep struct {
	step      string
	position  consensus.Position
	recipient *node
}

func (s *protocolScenario) runCommand(command string, arguments []string) []string {
	switch command {
	case "cluster":
		s.startCluster(arguments)
	case "skip":
		s.runThrough(s.parsePosition(arguments[0]))
	case "run":
		return s.runThrough(s.parsePosition(arguments[0]))
	case "wait":
		s.runUntil(modelchain.Must(time.ParseDuration(arguments[0])), func() bool { s.transcript.recordCommits(); return false })
		return s.transcript.takeLines(consensus.Position{Height: types.MaxExactInteger})
	case "schedule":
		return s.describeSchedule()
	case "status":
		return s.describeNodes()
	case "routes":
		return s.transcript.describeRoutes(arguments[0], s.parsePosition(arguments[1]))
	case "drop":
		for _, recipient := range s.parseNodes(arguments[3:]) {
			s.drops[droppedStep{arguments[0], s.parsePosition(arguments[1]), recipient}] = true
		}
	case "heal":
		s.isolated = 0
		clear(s.drops)
	case "propose":
		s.proposeFaultyBlock(arguments[0], s.parsePosition(arguments[1]), s.parseNodes(arguments[3:]))
	case "set-powers":
		var powers []types.Power
		for _, argument := range arguments {
			powers = append(powers, types.Power(s.parseNumber(argument)))
		}
		s.workload.submitReconfiguration(s.newReconfiguration(powers))
	case "schedule-stop":
		stop, entry := &action.ScheduleStop{Height: types.Height(s.parseNumber(arguments[0])), Upgrade: arguments[1]}, s.honest[0]
		modelchain.Must(0, entry.replica.Mempool.SubmitBundle(s.newEnactment(action.Changes{stop}, nil, entry.getTip())))
	case "upgrade":
		for _, upgraded := range s.parseNodes(arguments[1:]) {
			upgraded.kill()
			upgraded.completedUpgrades = append(upgraded.completedUpgrades, arguments[0])
			upgraded.start()
		}
	default:
		for _, target := range s.parseNodes(arguments) {
			s.runNodeCommand(command, target)
		}
	}
	return nil
}

func (s *protocolScenario) runNodeCommand(command string, target *node) {
	switch command {
	case "isolate":
		s.isolated |= newKeySet(target.identity)
	case "crash":
		target.cutPower()
	case "start":
		target.start()
	case "back-up":
		s.backups[target] = target.disk.Clone()
	case "restore":
		target.restoreDisk(s.backups[target])
	case "wipe":
		target.wipeDisk()
	default:
		s.t.Fatalf("unknown command %q", command)
	}
}

func (s *protocolScenario) startCluster(options []string) {
	s.script = newScript(s.t, 0, func(config *clusterConfig) {
		for _, option := range options {
			switch name, value, _ := strings.Cut(option, "="); name {
			case "validators":
				config.powers = slices.Repeat([]types.Power{1}, s.parseNumber(value))
			case "candidates":
				config.candidateCount = s.parseNumber(value)
			case "faulty":
				config.byzantine = append(config.byzantine, int(value[0]-'A'))
			case "epoch":
				config.parameters.EpochLength = types.EpochLength(s.parseNumber(value))
			case "groups":
				config.hasVoteGroups, config.diskAuditRate = true, 0
			default:
				s.t.Fatalf("unknown option %q of the command cluster", option)
			}
		}
	})
	// Without random delays, the output does not depend on how many random numbers other components draw.
	s.network.MinDelay, s.network.MaxDelay = protocolLinkDelay, protocolLinkDelay
	for _, member := range s.nodes {
		member.diskDelay = 0
	}
	s.adversary.strategy = strategy{isCompliant: true, voteRate: 1, reachRate: 1, answerRate: 1}
	s.transcript = newTranscript(s.cluster)
	s.filterMessage = func(message *simnet.Message) bool {
		s.transcript.recordMessage(message)
		statement, _ := findStatement(message)
		step := droppedStep{statement.Type.String(), consensus.Position{Height: statement.Height, Round: statement.Round}, s.nodes[message.To.Label]}
		if lock, isLock := decodeConsensusMessage(message).(*consensus.LockMessage); isLock {
			step.step, step.position = "lock", lock.Position
		}
		return !s.drops[step] && !s.isolated.contains(message.From.Label) && !s.isolated.contains(message.To.Label)
	}
	s.startAll()
	s.runFor(protocolLinkDelay)
}

// runThrough runs until every connected validator is past position, and returns the events up to there.
func (s *protocolScenario) runThrough(position consensus.Position) []string {
	s.waitUntil(time.Minute, fmt.Sprint("the end of ", position), func() bool {
		s.transcript.recordCommits()
		return areAllNodes(s.honest, func(member *node) bool {
			return !member.isRunning() || s.isolated.contains(member.identity) || member.status.Position.Compare(position) > 0
		})
	})
	if position.Round == lastRound {
		s.runFor(protocolSettleTime)
	}
	return s.transcript.takeLines(position)
}

// proposeFaultyBlock sends recipients a new block of the faulty proposer of position. An invalid block has its parent's time.
func (s *protocolScenario) proposeFaultyBlock(validity string, position consensus.Position, recipients []*node) {
	view := s.commits.views[position.Height]
	proposer, blockTime := s.findProposer(view, position.Round), view.Context.ParentTime
	s.requireCondition(proposer.isByzantine, "%s proposes at %v, and is not faulty", getLetter(proposer), position)
	if validity == "valid" {
		blockTime += types.Time(view.Parameters.BlockIntervalMs) + types.Time(len(s.transcript.blockNames))
	}
	proposal := s.adversary.signProposal(view, position.Round, newFaultyBlock(view, position.Round, blockTime, nil).GetManifest(), nil)
	s.transcript.recordProposal(proposer, proposal)
	for _, recipient := range recipients {
		s.adversary.send(proposer, recipient, proposal, 0)
	}
}

func (s *protocolScenario) describeSchedule() []string {
	view := s.commits.views[s.commits.tip+1]
	var proposers []string
	for round := range types.Round(4) {
		proposers = append(proposers, getLetter(s.findProposer(view, round)))
	}
	return []string{fmt.Sprintf("height %d: the proposers of rounds 0 to 3 are %s", view.GetHeight(), strings.Join(proposers, " "))}
}

func (s *protocolScenario) describeNodes() (lines []string) {
	for _, member := range s.honest {
		state := "does not vote"
		if member.status.IsVoting {
			state = "votes"
		}
		if member.isRunning() {
			lines = append(lines, fmt.Sprintf("%s is at height %d and %s", getLetter(member), member.status.Position.Height, state))
		}
	}
	return lines
}

func (s *protocolScenario) parseNumber(text string) int {
	number, err := strconv.Atoi(text)
	if err != nil {
		s.t.Fatal(err)
	}
	return number
}

// parsePosition reads HEIGHT/ROUND, or HEIGHT, which stands for all its rounds.
func (s *protocolScenario) parsePosition(text string) consensus.Position {
	height, round, hasRound := strings.Cut(text, "/")
	position := consensus.Position{Height: types.Height(s.parseNumber(height)), Round: lastRound}
	if hasRound {
		position.Round = types.Round(s.parseNumber(round))
	}
	return position
}

func (s *protocolScenario) parseNodes(letters []string) (nodes []*node) {
	for _, letter := range letters {
		index := slices.IndexFunc(s.nodes, func(member *node) bool { return getLetter(member) == letter })
		if index < 0 {
			s.t.Fatalf("%q names no node", letter)
		}
		nodes = append(nodes, s.nodes[index])
	}
	if len(nodes) == 0 {
		s.t.Fatal("the command is unknown, or lacks its nodes")
	}
	return nodes
}
