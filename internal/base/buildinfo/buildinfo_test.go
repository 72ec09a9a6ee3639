package buildinfo

import (
	"runtime/debug"
	"testing"
)

func TestBuildNamesItsCommit(t *testing.T) {
	revision := debug.BuildSetting{Key: "vcs.revision", Value: "0123abc"}
	for expected, settings := range map[string][]debug.BuildSetting{
		"v1.2.3 (commit unknown, go1.26)":          nil,
		"v1.2.3 (commit 0123abc, go1.26)":          {revision, {Key: "vcs.modified", Value: "false"}},
		"v1.2.3 (commit 0123abc+modified, go1.26)": {revision, {Key: "vcs.modified", Value: "true"}},
	} {
		info := &debug.BuildInfo{GoVersion: "go1.26", Main: debug.Module{Version: "v1.2.3"}, Settings: settings}
		if actual := newBuild(info).String(); actual != expected {
			t.Errorf("the build is %q, expected %q", actual, expected)
		}
	}
}
