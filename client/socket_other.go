//go:build !linux

package client

import "net"

// sampleSocket has no data outside Linux, so the uplink is never found full.
func sampleSocket(net.Conn) (sample socketSample, isOpen bool) { return sample, false }

func limitUnsentBytes(net.Conn) {}
