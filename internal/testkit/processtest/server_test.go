package processtest

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

// writeCertificate replaces the PEM file at path by a new self-signed certificate with its key, and returns its content.
func writeCertificate(t *testing.T, path string, notAfter time.Time) []byte {
	t.Helper()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: notAfter.Add(-2 * time.Hour), NotAfter: notAfter}
	certificate, certificateErr := x509.CreateCertificate(nil, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	requireNoError(t, errors.Join(certificateErr, keyErr, os.WriteFile(path, content, 0o600)))
	return content
}

// testServer is a node that runs as an operator would run it, with overrides of its devnet's configuration.
type testServer struct {
	t       *testing.T
	cluster *devnet.Devnet
	command *exec.Cmd
	logPath string
}

// startServer runs only the first validator of a new devnet.
func startServer(t *testing.T, validatorCount int, overrides ...string) *testServer {
	directory := t.TempDir()
	requireNoError(t, devnet.Init(directory, devnettest.NewInitOptions(t, validatorCount)))
	s := &testServer{t: t, cluster: devnettest.Open(t, directory), logPath: filepath.Join(directory, "server.log")}
	arguments := []string{"node", "--home", s.cluster.GetHomeDirectory("v000")}
	for _, override := range overrides {
		arguments = append(arguments, "--set", override)
	}
	log, err := os.Create(s.logPath)
	requireNoError(t, err)
	s.command = devnettest.NewCommand(t, arguments...)
	s.command.Stderr = log
	requireNoError(t, errors.Join(s.command.Start(), log.Close()))
	t.Cleanup(func() { _ = s.command.Wait() }) // The end of the test kills it.
	return s
}

func (s *testServer) waitForLog(expected string) {
	s.t.Helper()
	waitUntil(s.t, "the log has "+expected, func() bool {
		content, _ := os.ReadFile(s.logPath)
		return strings.Contains(string(content), expected)
	})
}

func (s *testServer) waitForReadiness(expectedCode int, expectedText string) {
	s.t.Helper()
	waitUntil(s.t, "/readyz says "+expectedText, func() bool {
		statusCode, body := fetchOperatorPage(s.cluster.Nodes[0], "/readyz")
		return statusCode == expectedCode && strings.Contains(body, expectedText)
	})
}

// expectCertificate fails unless a client that trusts only the certificate in trustedPEM can connect to the API.
func (s *testServer) expectCertificate(trustedPEM []byte) {
	s.t.Helper()
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(trustedPEM)
	connection, err := (&tls.Dialer{Config: &tls.Config{RootCAs: roots}}).DialContext(s.t.Context(), "tcp", s.cluster.Nodes[0].APIAddress)
	requireNoError(s.t, err)
	requireNoError(s.t, connection.Close())
}

func TestExpiredCertificateIsReportedAndAHangupReplacesIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "api.pem")
	writeCertificate(t, path, time.Now().Add(-time.Hour))
	s := startServer(t, 1, "api.tls_certificate_file="+path, "api.tls_key_file="+path)
	s.waitForReadiness(http.StatusServiceUnavailable, "certificate")
	waitForStatus(t, s.cluster, "v000", "SETTLING", "ALARM: The API certificate has expired")

	renewed := writeCertificate(t, path, time.Now().Add(time.Minute))
	requireNoError(t, s.command.Process.Signal(syscall.SIGHUP))
	s.waitForReadiness(http.StatusOK, "ok")
	s.expectCertificate(renewed)
	waitForStatus(t, s.cluster, "v000", "ALARM: The API certificate expires")

	requireNoError(t, os.WriteFile(path, []byte("half a certificate"), 0o600))
	requireNoError(t, s.command.Process.Signal(syscall.SIGHUP))
	s.waitForLog("keeps its API certificate")
	s.expectCertificate(renewed)
}

func TestCertificateThatIsNotValidYetMeetsTheConditionOfItsAlert(t *testing.T) {
	path := filepath.Join(t.TempDir(), "api.pem")
	writeCertificate(t, path, time.Now().Add(24*time.Hour))
	s := startServer(t, 1, "api.tls_certificate_file="+path, "api.tls_key_file="+path)
	s.waitForReadiness(http.StatusServiceUnavailable, "certificate")
	_, metrics := fetchOperatorPage(s.cluster.Nodes[0], "/metrics")
	if ratio := findText(t, `\nzuvaro_api_certificate_remaining_ratio (\S+)\n`, metrics); ratio != "0" {
		t.Fatalf("the remaining ratio is %s, expected 0", ratio)
	}
}

func TestUnitRestartsACrashedNodeAndAHangupEndsNone(t *testing.T) {
	s := startServer(t, 1)
	s.waitForReadiness(http.StatusOK, "ok")
	requireNoError(t, s.command.Process.Signal(syscall.SIGHUP))
	s.waitForLog("no API certificate to reload")

	// The Go runtime ends on SIGQUIT as it does after a panic or a failed allocation.
	requireNoError(t, s.command.Process.Signal(syscall.SIGQUIT))
	_ = s.command.Wait()
	unit, err := os.ReadFile("../../../deploy/zuvaro.service")
	requireNoError(t, err)
	expectText(t, string(unit), "\nRestart=always\n", "\nExecReload=/bin/kill -HUP $MAINPID\n")
	if exitCode := s.command.ProcessState.ExitCode(); regexp.MustCompile(fmt.Sprintf(`(?m)^RestartPreventExitStatus=.*\b%d\b`, exitCode)).Match(unit) {
		t.Errorf("the unit does not restart a node that crashes with status %d", exitCode)
	}
}

func TestLostQuorumAndAMissingValidatorKeyAreLogged(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a stall")
	}
	s := startServer(t, 4, `validator_key_file=""`)
	s.waitForLog("validator_key_file")
	waitForStatus(t, s.cluster, "v000", "ALARM: This node is a validator, but")
	s.waitForLog("no block is committed")
	devnettest.Restart(t, s.cluster, "v001", "v002", "v003")
	s.waitForLog("blocks are committed again")
}

// An emptyDir ends with its pod, and a gateway stores its saved blocks and the proofs of a fork.
func TestKubernetesManifestKeepsEveryWritableVolume(t *testing.T) {
	manifest, err := os.ReadFile("../../../deploy/kubernetes.yaml")
	requireNoError(t, err)
	if strings.Contains(string(manifest), "emptyDir") {
		t.Error("deploy/kubernetes.yaml has an emptyDir volume, expected only volume claims and secrets")
	}
}
