// Package stresstest holds the scenario test that saturates two cores for minutes. In its own package it shares
// neither a process nor a timeout with another test. "go test ./..." starts packages in alphabetical order, so it
// runs after the other clusters of the test kit.
package stresstest
