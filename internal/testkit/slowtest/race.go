//go:build race

package slowtest

// HasRaceDetector reports whether the test binary was built with -race.
const HasRaceDetector = true
