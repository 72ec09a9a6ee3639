// Package processtest holds the tests that run the zuvaro binary as real processes, with sockets and disks.
package processtest
