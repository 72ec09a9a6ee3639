package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestReportGivesTheCauseOfMissingVotesAndHistory(t *testing.T) {
	voting, backfilling := State{Height: 100, CanVote: true}, State{Height: 100, CanVote: true, LacksHistory: true}
	wiped, restarted := State{Height: 100, Obstacle: MissingSignerRecord}, State{Height: 100, Obstacle: IncompleteFence}
	ahead, atStop := State{Height: 200, CanVote: true}, State{Height: 100, CanVote: true, Obstacle: NoObstacleAtStop}
	for name, test := range map[string]struct {
		own                          Observation
		peers                        []State
		expectedText, unexpectedText string
	}{
		"restarted without a quorum":       {Observation{State: restarted, IsStalled: true}, []State{voting}, "v0 (restarted, waits for a quorum)", "firms below are down"},
		"records lost and one is silent":   {Observation{State: restarted, IsStalled: true}, []State{wiped, wiped}, "First bring back v3", "runbooks"},
		"records lost and all answer":      {Observation{State: voting, IsStalled: true}, []State{wiped, wiped, voting}, "lost their signer records", "bring back"},
		"all have restarted":               {Observation{State: restarted, IsStalled: true}, []State{restarted, restarted, wiped}, "by itself", "runbooks"},
		"on another branch":                {Observation{State: voting, IsStalled: true, HasSeenForeignContext: true}, []State{ahead, ahead}, "does not catch up", "by itself"},
		"no reference file":                {Observation{State: voting, FirmsWithoutReferenceFiles: []string{"f1"}}, []State{voting, voting, voting}, "files of f1, so", "heights"},
		"stalled archive":                  {Observation{State: voting, IsArchiveStalled: true}, []State{voting, voting, voting}, "alarms [The archive does not grow", "lacks"},
		"closed index":                     {Observation{State: voting, IsIndexClosed: true}, []State{voting, voting, voting}, "alarms [The index cannot be opened", "lacks"},
		"archive of another branch":        {Observation{State: voting, HasForeignArchive: true}, []State{voting, voting, voting}, "alarms [The archive has blocks of another branch", "lacks"},
		"snapshot without a proof":         {Observation{State: voting, IsStalled: true, LacksHistoryProof: true}, []State{ahead, ahead}, "It fetches every block", "by itself"},
		"block from the future":            {Observation{State: voting, BlockAge: -time.Hour, MaxClockDrift: time.Minute}, []State{voting, voting}, "alarms [The last block's time is ahead", "differs"},
		"block within the clock drift":     {Observation{State: voting, BlockAge: -time.Minute, MaxClockDrift: time.Minute}, []State{voting, voting}, "alarms []", "ahead"},
		"protocol 2":                       {Observation{State: voting, OldProtocol: 2}, []State{voting, voting}, "0.4.0 on this directory, and vote for --stop-for-upgrade protocol-3=", "stopped"},
		"protocol 3":                       {Observation{State: voting, OldProtocol: 3}, []State{voting, voting}, "0.4.0 on this directory, and vote for --stop-for-upgrade protocol-4=", "stopped"},
		"behind in protocol 3":             {Observation{State: voting, OldProtocol: 3}, []State{ahead, ahead}, "behind", "protocol"},
		"with an unmarked lock":            {Observation{State: voting, IsStalled: true, HasUnmarkedLock: true}, []State{voting, voting}, "vote again", "clocks"},
		"undeclared origin":                {Observation{State: voting, IsOriginAmbiguous: true, FirmsWithoutReferenceFiles: []string{"f1"}}, []State{voting, voting}, "founding first-chain", "lacks usable"},
		"without an upgrade":               {Observation{State: voting, IsStopped: true, MissingUpgrades: []string{"v2"}}, nil, `release that implements ["v2"]`, "must list"},
		"refused by one of four":           {Observation{State: voting, IsStalled: true, RefusingPower: 10}, nil, "cut off", "refuse"},
		"refused by two of four":           {Observation{State: voting, IsStalled: true, RefusingPower: 20}, nil, "alarms [This validator may have been removed", "firewall"},
		"behind a proven height":           {Observation{State: voting, ProvenHeight: 200}, []State{ahead}, "the network is at height 200", "Blocks are being"},
		"catches up without a record":      {Observation{State: wiped}, []State{voting}, "does not vote yet", "Blocks are being"},
		"split at the stop":                {Observation{State: atStop, IsStalled: true, IsProtocol4Due: true}, []State{atStop, voting, voting}, "v3 (not upgraded)", "v1 ("},
		"split at the stop for protocol 5": {Observation{State: atStop, IsStalled: true, IsProtocol5Due: true}, []State{atStop, voting, voting}, "with release 0.5.0", "v1 ("},
		"protocol 4":                       {Observation{State: voting, RunsProtocol4: true}, []State{voting, voting}, "protocol-5=HEIGHT, with", "alarms [The"},
		"own backfill":                     {Observation{State: backfilling}, []State{voting, voting, voting}, "alarms [This node lacks heights, and is", "no peer"},
		"no source for backfill":           {Observation{State: backfilling, IsBackfillStalled: true, MissingHeights: "1 to 9"}, nil, "no peer supplies: 1 to 9", "and is backfilling"},
		"lost archive":                     {Observation{State: backfilling, IsArchiveIncomplete: true, MissingHeights: "1 to 9"}, nil, "run zuvaro archive repair", "and is backfilling"},
		"silent archive":                   {Observation{State: backfilling, IsArchiveUnchecked: true}, nil, "alarms [This node's archive has not answered", "and is backfilling"},
		"incomplete index":                 {Observation{State: backfilling, IsIndexIncomplete: true}, nil, "alarms [This node's index is incomplete", "and is backfilling"},
		"one peer backfills":               {Observation{State: voting}, []State{backfilling, voting, voting}, "their history: v1.] alarms []", "A third"},
		"two peers backfill":               {Observation{State: voting}, []State{backfilling, backfilling, voting}, "alarms [A third of the power", "This node lacks"},
	} {
		observation := test.own
		observation.Validators, observation.Answers = newValidators(t), map[transport.PeerID]Answer{}
		for index, state := range test.peers {
			observation.Answers[transport.PeerID{byte(index + 1)}] = Answer{State: state}
		}
		report := Diagnose(observation)
		text := fmt.Sprintf("%s %v notices %v alarms %v", report.Explanation, report.MissingFirms, report.Notices, report.Alarms)
		if !strings.Contains(text, test.expectedText) || strings.Contains(text, test.unexpectedText) {
			t.Errorf("%s: the report is %q, expected %q and not %q", name, text, test.expectedText, test.unexpectedText)
		}
	}
}

func TestOtherFirmsMayReplaceDisksWhileLittlePowerRecovers(t *testing.T) {
	observation := Observation{Validators: newValidators(t), Answers: map[transport.PeerID]Answer{{1}: {State: State{LacksHistory: true}}}}
	power := observation.Validators.GetValidator(1).Power
	for totalPower, isLimitedToFirms := range map[types.Power]bool{recoveringPowerDivisor * power: false, recoveringPowerDivisor*power + 1: true} {
		report := Report{TotalPower: totalPower}
		if report.addNotices(&observation); strings.Contains(report.Notices[0], "of their firms") != isLimitedToFirms {
			t.Errorf("with a power of %d of %d the notice is %q", power, totalPower, report.Notices[0])
		}
	}
}

func TestSettlingNodeIsHealthyOnlyIfItMeetsEveryCondition(t *testing.T) {
	for _, isReady := range []bool{false, true} {
		report := Diagnose(Observation{Validators: newValidators(t), State: State{CanVote: true}, Readiness: []Readiness{{IsReady: true}, {IsReady: isReady}}})
		if report.Verdict != Settling || report.IsHealthy() != isReady {
			t.Errorf("the verdict is %s and IsHealthy %t, expected settling and %t", report.Verdict, report.IsHealthy(), isReady)
		}
	}
}

func TestNodeThatHasSeenAForkCountsAsBehind(t *testing.T) {
	report := Diagnose(Observation{Validators: newValidators(t), IsStalled: true, HasSeenFork: true, ProvenHeight: 100})
	if !strings.Contains(report.Explanation, "on a branch") || !report.IsBehind() {
		t.Errorf("IsBehind is %t for %q, expected true for another branch", report.IsBehind(), report.Explanation)
	}
}
