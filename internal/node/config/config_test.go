package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
)

func loadText(t *testing.T, text string, overrides ...string) (Config, error) {
	t.Helper()
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, FileName), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadConfig(directory, overrides...)
}

func TestErrorsNameTheKeyAndTheFix(t *testing.T) {
	tests := map[string][]string{
		"[api]\nlisten_port = 'x'":                                                   {"line 2", "api.listen_port", "listen_address"},
		"[apis]\nlisten_address = 'x'":                                               {"line 1", "apis", "api, "},
		"[api]\nlisten_address = 7401":                                               {"line 2", "listen_address", "quote text"},
		"[api]\nlisten_address = '7401'":                                             {"api.listen_address", "HOST:PORT"},
		"[api]\nlisten_address = '0.0.0.0:7401'":                                     {"api.listen_address", "api.tls_certificate_file"},
		"[api]\nlisten_address = ':7401'":                                            {"api.listen_address", "without TLS"},
		"[api]\nlisten_address = '127.0.0.1:7400'":                                   {"api.listen_address", "peer.listen_address", "own port"},
		"[api]\ntls_key_file = 'api.key'":                                            {"api.tls_certificate_file", "both or neither"},
		"[log]\nlevel = 'verbose'":                                                   {"log.level", "debug, info"},
		"[peer.bootstrap_peers]\nv001 = 'a:1'":                                       {"peer.bootstrap_peers.v001", "node_key"},
		"[peer.address_overrides]\nv001 = 'a:99999'":                                 {"peer.address_overrides.v001", "HOST:PORT"},
		"[consensus]\nretry_delay = 5":                                               {"line 2", "retry_delay", "a number and a unit"},
		"[consensus]\ncollector_count = 3\nretry_delay = '5'\nsnapshot_interval = 9": {"line 3", "retry_delay", "a number and a unit"},
		"version = 2":         {"version", "set it to 1"},
		"data_directory = ''": {"data_directory", "set a path"},
	}
	for text, expectedParts := range tests {
		_, err := loadText(t, text)
		for _, expected := range append(expectedParts, FileName) {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%q: error %v does not contain %q", text, err, expected)
			}
		}
	}
}

func TestDefaultsListenOnLoopbackAndSurviveWriting(t *testing.T) {
	directory, written := t.TempDir(), NewDefault()
	if err := written.WriteFile(filepath.Join(directory, FileName)); err != nil {
		t.Fatal(err)
	}
	config, err := LoadConfig(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, address := range []string{config.Peer.ListenAddress, config.API.ListenAddress, config.Metrics.ListenAddress} {
		if !IsLoopbackAddress(address) {
			t.Errorf("default address %q is not loopback", address)
		}
	}
	if expected := filepath.Join(directory, "data"); config.DataDirectory != expected || config.ValidatorKeyFile != "" {
		t.Errorf("DataDirectory = %q, expected %q; ValidatorKeyFile = %q", config.DataDirectory, expected, config.ValidatorKeyFile)
	}
}

func TestOverridesChangeOnlyTheirKey(t *testing.T) {
	config, err := loadText(t, "\ufeff[peer.address_overrides]\nv001 = 'a:1'\n[index]\nfirms = ['x', 'y']",
		"log.level=debug", "index.all_firms=true", `peer.address_overrides."v.2"="b:2"`, "name=7", `index.firms=["z"]`)
	if err != nil {
		t.Fatal(err)
	}
	overrides := config.Peer.AddressOverrides
	if config.Log != (LogConfig{"debug", "text"}) || !config.Index.AllFirms || config.Name != "7" ||
		overrides["v001"] != "a:1" || overrides["v.2"] != "b:2" || strings.Join(config.Index.Firms, ",") != "z" {
		t.Errorf("config = %+v", config)
	}
	for _, invalid := range []string{"log.level", "log.levle=debug", "index.all_firms=maybe"} {
		if _, err := loadText(t, "", invalid); err == nil {
			t.Errorf("override %q was accepted", invalid)
		}
	}
}

func TestDurationNeedsAUnit(t *testing.T) {
	var target struct{ Delay Duration }
	if err := decodeText([]byte("Delay = '250ms'"), &target); err != nil || target.Delay.Duration != 250*time.Millisecond {
		t.Errorf("Delay = %v, error %v", target.Delay, err)
	}
	if decodeText([]byte("Delay = '250'"), &target) == nil {
		t.Error("a duration without a unit was accepted")
	}
}

func FuzzDecodeText(f *testing.F) {
	f.Add([]byte("name = 'v000'\n[api]\nlisten_address = '127.0.0.1:1'\n"))
	f.Add([]byte("[peer.address_overrides.a.b]\nc = 1"))
	f.Fuzz(func(t *testing.T, text []byte) {
		fuzzbounds.Enforce(t, len(text))
		config := NewDefault()
		if decodeText(text, &config) == nil {
			_ = config.Validate()
		}
	})
}
