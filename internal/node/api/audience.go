package api

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// serverIdentity holds the names under which clients reach a listener.
type serverIdentity struct {
	publicAddresses []string
	certificate     *Certificate
}

type serverIdentityKey struct{}

// isOwnAudience reports whether audience names the listener that received the call of ctx. It never
// uses the Host header, which the caller chooses.
func isOwnAudience(ctx context.Context, audience string) bool {
	identity, hasIdentity := ctx.Value(serverIdentityKey{}).(*serverIdentity)
	if hasIdentity && slices.ContainsFunc(identity.publicAddresses, func(address string) bool { return strings.EqualFold(address, audience) }) {
		return true
	}
	localAddress, _ := ctx.Value(http.LocalAddrContextKey).(net.Addr)
	local := getAddressPort(localAddress)
	host, port, err := net.SplitHostPort(audience)
	if err != nil || port != strconv.Itoa(int(local.Port())) {
		return false
	}
	hostAddress, _ := netip.ParseAddr(host) // The zero value for a DNS name.
	switch {
	case hostAddress.IsValid() && hostAddress == local.Addr():
		return true
	case host == "localhost":
		return local.Addr().IsLoopback()
	default:
		// Many certificates list a loopback address, so it identifies no node.
		return hasIdentity && identity.certificate != nil && !hostAddress.IsLoopback() && identity.certificate.current.Load().Leaf.VerifyHostname(host) == nil
	}
}

// getAddressPort returns the zero value unless address is a TCP address.
func getAddressPort(address net.Addr) netip.AddrPort {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	if !isTCP {
		return netip.AddrPort{}
	}
	addressPort := tcpAddress.AddrPort()
	return netip.AddrPortFrom(addressPort.Addr().Unmap(), addressPort.Port())
}
