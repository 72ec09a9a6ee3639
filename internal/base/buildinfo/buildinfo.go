// Package buildinfo identifies the source of the running binary.
package buildinfo

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// version is the newest release in CHANGELOG.md.
const version = "0.6.0"

// linkedCommit is set with -ldflags=-X by a build that has no Git checkout, such as that of a container image.
var linkedCommit string

// Build describes a binary. A field that the toolchain did not record is "unknown".
type Build struct{ Version, Commit, GoVersion string }

// GetBuild returns the build of the running binary.
func GetBuild() Build {
	info, _ := debug.ReadBuildInfo()
	return newBuild(cmp.Or(info, new(debug.BuildInfo)))
}

func newBuild(info *debug.BuildInfo) Build {
	var commit, suffix string
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			commit = setting.Value
		} else if setting.Key == "vcs.modified" && setting.Value == "true" {
			suffix = "+modified"
		}
	}
	const unknown = "unknown"
	return Build{version, cmp.Or(commit+suffix, linkedCommit, unknown), cmp.Or(info.GoVersion, unknown)}
}

func (b Build) String() string {
	return fmt.Sprintf("%s (commit %s, %s)", b.Version, b.Commit, b.GoVersion)
}
