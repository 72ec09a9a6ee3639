//go:build race

package devnettest

// buildFlags gives the nodes the race detector whenever the test has it.
var buildFlags = []string{"-race"}
