package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
)

// relayEnvironmentName turns any program that links this package into a relay process. Re-executing the
// current program works alike for zuvaro, the test kit and test binaries.
const relayEnvironmentName = "ZUVARO_DEVNET_RELAY"

func init() {
	if os.Getenv(relayEnvironmentName) == "" {
		return
	}
	if err := serveRelays(os.Stdin, os.Stdout); !errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, "devnet relay:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// serveRelays reads the target addresses and writes the relays' addresses. It then reads which relays are
// blocked and acknowledges that, until the launcher closes input. Each message is a JSON array.
func serveRelays(input io.Reader, output io.Writer) error {
	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	var targets []string
	if err := decoder.Decode(&targets); err != nil {
		return err
	}
	relays, addresses := make([]*relay, len(targets)), make([]string, len(targets))
	for index, target := range targets {
		var err error
		if relays[index], err = newRelay(target); err != nil {
			return err
		}
		addresses[index] = relays[index].listener.Addr().String()
	}
	for reply := addresses; ; reply = nil {
		var isBlocked []bool
		if err := encoder.Encode(reply); err != nil {
			return err
		}
		if err := decoder.Decode(&isBlocked); err != nil {
			return err
		}
		for index, linkRelay := range relays {
			linkRelay.setBlocked(isBlocked[index])
		}
	}
}

// relayProcess is the launcher's side of serveRelays. Relays run in several processes because halving 200
// validators takes over 20,000 sockets, more than a common limit on one process's open files.
type relayProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *json.Decoder
}

// startRelayProcess returns the process and one listening address for each target.
func startRelayProcess(targets []string) (*relayProcess, []string, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	command := exec.Command(executable)
	command.Env, command.Stderr = append(os.Environ(), relayEnvironmentName+"=1", "GOMAXPROCS=2"), os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // A terminal's interrupt is for the launcher alone.
	input, err := command.StdinPipe()
	if err != nil {
		return nil, nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, nil, err
	}
	if err := command.Start(); err != nil {
		return nil, nil, err
	}
	p := &relayProcess{command, input, json.NewDecoder(output)}
	addresses, err := p.sendRequest(targets)
	if err != nil {
		p.close()
	}
	return p, addresses, err
}

func (p *relayProcess) sendRequest(request any) (reply []string, err error) {
	if err = json.NewEncoder(p.input).Encode(request); err == nil {
		err = p.output.Decode(&reply)
	}
	if err != nil {
		return nil, fmt.Errorf("relay process %d: %w", p.command.Process.Pid, err)
	}
	return reply, nil
}

func (p *relayProcess) close() {
	_ = p.input.Close()
	_ = p.command.Wait() // The process has printed its own error.
}
