//go:build !race

package devnettest

var buildFlags []string
