package devnet

import "testing"

func TestReservedPortsStayFreeAndCannotBeReservedAgain(t *testing.T) {
	const portCount = portsPerBlock + 1
	basePort, err := ReservePorts(portCount)
	if err != nil {
		t.Fatal(err)
	}
	if err := checkPortsAreFree(basePort, portCount); err != nil {
		t.Errorf("a node cannot listen on a reserved port: %v", err)
	}
	for _, port := range []int{basePort, basePort + portsPerBlock} {
		if reserveRange(port, 1) == nil {
			t.Errorf("port %d was reserved twice", port)
		}
	}
	if _, err := ReservePorts(firstEphemeralPort); err == nil {
		t.Errorf("%d ports were reserved, expected an error", firstEphemeralPort)
	}
}
