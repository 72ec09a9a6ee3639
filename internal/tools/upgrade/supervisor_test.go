package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newStateWithStop returns a state of protocol 3 at height 3.
func newStateWithStop(upgrade string, stopHeight types.Height) *chain.State {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol3})
	state, proposal := fixture.NewState(), fixture.NewProposal("stop", nil, &action.ScheduleStop{Height: stopHeight, Upgrade: upgrade})
	chaintest.CommitBatches(state, fixture.SignAction(chaintest.GetSigners(0)[0], 0, "stop", proposal))
	for range 2 {
		chaintest.CommitBlock(state, chaintest.NewBlock(state.GetView(), nil).WithReport(nil))
	}
	return state
}

func TestCheckOfStops(t *testing.T) {
	for _, test := range []struct {
		upgrade           string
		stopHeight        types.Height
		completedUpgrades []string
		expected          string
	}{
		{"protocol-4", 100, nil, ""},
		{"protocol-4", 100, []string{"protocol-4"}, `has "protocol-4"`},
		{"protocol-4", 4, []string{"protocol-4"}, `has "protocol-4"`},
		{"protocol-4", 3, []string{"protocol-4"}, ""},
		{"protocol4", 100, nil, "does not lead to protocol 4"},
		{"v2", 3, nil, `lacks ["v2"]`},
		{"v2", 3, []string{"v2"}, ""},
	} {
		err := errors.Join(checkStops(newStateWithStop(test.upgrade, test.stopHeight), test.completedUpgrades)...)
		if (err == nil) != (test.expected == "") || (err != nil && !strings.Contains(err.Error(), test.expected)) {
			t.Errorf("%+v: the problem is %v", test, err)
		}
	}
}

func TestPreviousReleasePassesOnlyThoseStopsForProtocol4ThatTheChainHasPassed(t *testing.T) {
	configured := []string{"protocol-4", "protocol-4-again", "v2"}
	for stopHeight, expected := range map[types.Height][]string{3: {"v2", "protocol-4"}, 4: {"v2"}} {
		if actual := selectCompletedUpgrades(newStateWithStop("protocol-4", stopHeight), configured); !slices.Equal(actual, expected) {
			t.Errorf("with the stop at height %d, the upgrades are %q, expected %q", stopHeight, actual, expected)
		}
	}
}

func TestPreviousReleaseIsReplacedOnlyIfItStaysBehindAtOneHeight(t *testing.T) {
	const behind, stalled = "This node is behind: the network is at height 90.", "There is no quorum."
	var monitor progressMonitor
	now := time.Now()
	for index, step := range []struct {
		explanation string
		height      types.Height
		expected    bool
	}{{behind, 0, false}, {behind, 5, false}, {stalled, 5, false}, {stalled, 5, false}, {behind, 6, false}, {behind, 6, true}} {
		now = now.Add(catchUpTimeout)
		if actual := monitor.isCatchUpStalled(&health.Report{Explanation: step.explanation, Height: step.height}, now); actual != step.expected {
			t.Errorf("step %d: isCatchUpStalled is %v, expected %v", index, actual, step.expected)
		}
	}
}

func TestPreviousReleaseGetsAConfigWithoutLaterKeys(t *testing.T) {
	home := &config.Home{Directory: t.TempDir()}
	settings := config.NewValidatorDefault("v000")
	chaintest.Must(0, settings.WriteFile(filepath.Join(home.Directory, config.FileName)))
	home.Config = chaintest.Must(config.LoadConfig(home.Directory, "data_directory=other"))
	var previousDirectory string
	chaintest.Must(0, runInPreviousHome(home, []string{"data_directory=other", "name=v001", "archive.writer=v000", "archive.retain_heights=-1"}, func(directory string, overrides []string) error {
		if !slices.Equal(overrides, []string{"name=v001"}) {
			t.Errorf("release 0.4.0 gets the overrides %q, expected only the name", overrides)
		}
		previousDirectory = directory
		text := string(chaintest.Must(os.ReadFile(filepath.Join(directory, config.FileName))))
		if laterKey := regexp.MustCompile("signer_mark_file|prune_statements|retain_heights").FindString(text); laterKey != "" {
			t.Errorf("the config for release 0.4.0 has the key %s", laterKey)
		}
		converted, err := config.LoadConfig(directory, overrides...)
		if converted.Name != "v001" || converted.DataDirectory != home.Config.DataDirectory || converted.ValidatorKeyFile != home.Config.ValidatorKeyFile {
			t.Errorf("the config for release 0.4.0 is %+v, expected the name v001 and the paths of %+v", converted, home.Config)
		}
		return err
	}))
	if _, err := os.Stat(previousDirectory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the temporary home gives the error %v, expected that it is removed", err)
	}
}

func TestPreviousReleaseGetsAnArchiveOnlyOnItsWriter(t *testing.T) {
	for writer, isArchiveExpected := range map[string]bool{"": true, "v000": true, "v001": false} {
		home := &config.Home{Directory: t.TempDir()}
		settings := config.NewValidatorDefault("v000")
		settings.Archive.Location, settings.Archive.Writer = t.TempDir(), writer
		chaintest.Must(0, settings.WriteFile(filepath.Join(home.Directory, config.FileName)))
		const override = "archive.retain_heights=5000"
		home.Config = chaintest.Must(config.LoadConfig(home.Directory, override))
		chaintest.Must(0, runInPreviousHome(home, []string{override}, func(directory string, overrides []string) error {
			converted, err := config.LoadConfig(directory, overrides...)
			if hasArchive := converted.Archive.Location != ""; hasArchive != isArchiveExpected {
				t.Errorf("with the writer %q, release 0.4.0 on v000 has an archive: %v, expected %v", writer, hasArchive, isArchiveExpected)
			}
			return err
		}))
	}
}
