package upgrade

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

// previousKeysByTable has the keys of config.toml that release 0.4.0 accepts and this one still has. It refuses every other.
var previousKeysByTable = map[string]string{
	"":          "version name genesis_file accounts_file data_directory node_key_file validator_key_file next_validator_key_file completed_upgrades",
	"peer":      "listen_address address_overrides bootstrap_peers broadcast_mode uplink_megabits erasure_relay_count erasure_expansion",
	"consensus": "collector_count proposal_timeout decision_timeout retry_delay slice_interval snapshot_interval",
	"api":       "listen_address tls_certificate_file tls_key_file public_addresses",
	"metrics":   "listen_address enable_profiling",
	"index":     "firms all_firms skip_own_firm statements cache_bytes",
	"storage":   "log_segment_bytes scrub_bytes_per_second",
	"archive":   "location s3_endpoint s3_region segment_heights snapshot_interval_heights retain_heights",
	"log":       "level format",
}

// isLaterKey reports whether release 0.4.0 refuses key in the table with tableName. isNegative describes its value.
func isLaterKey(tableName, key string, isNegative bool) bool {
	return !slices.Contains(strings.Fields(previousKeysByTable[tableName]), key) || (key == "retain_heights" && isNegative)
}

// removeLaterKeys removes what release 0.4.0 refuses from the table with name, and reports whether there was any.
func removeLaterKeys(name string, table map[string]any) (isChanged bool) {
	for key, value := range table {
		if inner, isTable := value.(map[string]any); isTable && name == "" && previousKeysByTable[key] != "" {
			isChanged = removeLaterKeys(key, inner) || isChanged
		} else if count, _ := value.(int64); isLaterKey(name, key, count < 0) {
			delete(table, key)
			isChanged = true
		}
	}
	return isChanged
}

// isArchiveWriter reports whether the node may write its archive. Release 0.4.0 writes every archive that it is given.
func isArchiveWriter(home *config.Home) bool {
	return home.Config.Archive.IsWrittenBy(home.Config.Name)
}

// convertConfig returns nil if release 0.4.0 accepts the config.toml of home. Otherwise it returns a copy for any other directory:
// without the later keys and an archive that another node writes, and with absolute paths.
func convertConfig(home *config.Home) ([]byte, error) {
	text, err := os.ReadFile(filepath.Join(home.Directory, config.FileName))
	if err != nil {
		return nil, err
	}
	var file map[string]any
	if err := toml.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &file); err != nil || (!removeLaterKeys("", file) && isArchiveWriter(home)) {
		return nil, err
	}
	setPath := func(tableName, key, path string) {
		table := file
		if tableName != "" {
			if table, _ = file[tableName].(map[string]any); table == nil {
				table = map[string]any{}
				file[tableName] = table
			}
		}
		if path != "" {
			absolutePath, pathErr := filepath.Abs(path)
			table[key], err = absolutePath, errors.Join(err, pathErr)
		}
	}
	settings := &home.Config
	setPath("", "genesis_file", settings.GenesisFile)
	setPath("", "accounts_file", settings.AccountsFile)
	setPath("", "data_directory", settings.DataDirectory)
	setPath("", "node_key_file", settings.NodeKeyFile)
	setPath("", "validator_key_file", settings.ValidatorKeyFile)
	setPath("", "next_validator_key_file", settings.NextValidatorKeyFile)
	setPath("api", "tls_certificate_file", settings.API.TLSCertificateFile)
	setPath("api", "tls_key_file", settings.API.TLSKeyFile)
	if !isArchiveWriter(home) {
		delete(file, "archive")
	} else if !settings.Archive.IsS3() {
		setPath("archive", "location", settings.Archive.Location)
	}
	if err != nil {
		return nil, err
	}
	return toml.Marshal(file)
}

// runInPreviousHome calls run with a home that release 0.4.0 accepts, and with overrides for it.
func runInPreviousHome(home *config.Home, overrides []string, run func(directory string, overrides []string) error) error {
	text, err := convertConfig(home)
	if err != nil {
		return err
	}
	overrides = slices.DeleteFunc(slices.Clone(overrides), func(override string) bool {
		name, value, _ := strings.Cut(override, "=")
		tableName, key, hasTable := strings.Cut(name, ".")
		if !hasTable {
			tableName, key = "", name
		}
		return isLaterKey(tableName, key, strings.HasPrefix(value, "-")) || (tableName == "archive" && !isArchiveWriter(home))
	})
	if text == nil {
		return run(home.Directory, overrides)
	}
	directory, err := os.MkdirTemp("", "zuvaro-previous-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := os.WriteFile(filepath.Join(directory, config.FileName), text, 0o600); err != nil {
		return err
	}
	// The copy has the result of each override of a path, which may be relative to home.
	return run(directory, slices.DeleteFunc(overrides, func(override string) bool {
		key, _, _ := strings.Cut(override, "=")
		return strings.HasSuffix(key, "_file") || key == "data_directory" || (key == "archive.location" && home.Config.Archive.Location != "" && !home.Config.Archive.IsS3())
	}))
}
