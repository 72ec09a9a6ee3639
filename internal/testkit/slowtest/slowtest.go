// Package slowtest keeps "go test -short ./..." within three minutes on two cores.
package slowtest

import "testing"

// SkipIfShort skips a test that takes over a second of processor time, or starts a cluster, under -short. With the race
// detector it skips nothing, so the race stage of .ci/run has these tests. One that is too slow there checks testing.Short.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() && !HasRaceDetector {
		t.Skip("runs without -short, or with -race")
	}
}
