package buildinfo

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"
)

func TestBuildNamesItsCommit(t *testing.T) {
	revision := debug.BuildSetting{Key: "vcs.revision", Value: "0123abc"}
	for expected, settings := range map[string][]debug.BuildSetting{
		version + " (commit unknown, go1.26)":          nil,
		version + " (commit 0123abc, go1.26)":          {revision, {Key: "vcs.modified", Value: "false"}},
		version + " (commit 0123abc+modified, go1.26)": {revision, {Key: "vcs.modified", Value: "true"}},
	} {
		info := &debug.BuildInfo{GoVersion: "go1.26", Settings: settings}
		if actual := newBuild(info).String(); actual != expected {
			t.Errorf("the build is %q, expected %q", actual, expected)
		}
	}
}

func TestVersionIsTheNewestReleaseInTheChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if match := regexp.MustCompile(`(?m)^## (\d\S*)`).FindSubmatch(changelog); match == nil || string(match[1]) != version {
		t.Errorf("the first release is %q with the error %v, expected %s", match, err, version)
	}
}
