package action

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	fileFormat = "zuvaro-proposal"
	// MaxFileBytes bounds a proposal file.
	MaxFileBytes = 16 * types.MaxActionBytes
)

// Changes is a list of changes. In JSON each is an object with one key, the name of its kind.
type Changes []Change

// MarshalJSON implements json.Marshaler.
func (c Changes) MarshalJSON() ([]byte, error) {
	objects := make([]map[string]Change, len(c))
	for index, change := range c {
		objects[index] = map[string]Change{changeKinds[changeKinds.findKind(change)].name: change}
	}
	return json.Marshal(objects)
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *Changes) UnmarshalJSON(data []byte) error {
	var objects []map[string]json.RawMessage
	if err := types.DecodeJSON(data, &objects); err != nil {
		return err
	}
	*c = make(Changes, len(objects))
	for index, object := range objects {
		if len(object) != 1 {
			return fmt.Errorf("change %d has %d keys, expected one that names its kind", index+1, len(object))
		}
		for name, fields := range object {
			number := slices.IndexFunc(changeKinds, func(entry kind[Change]) bool { return entry.name == name })
			if number < 1 {
				return fmt.Errorf("change %d has the unknown kind %.80q", index+1, name)
			}
			(*c)[index] = changeKinds[number].create()
			if err := types.DecodeJSON(fields, (*c)[index]); err != nil {
				return fmt.Errorf("change %d (%s): %w", index+1, name, err)
			}
		}
	}
	return nil
}

type proposalFile struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	Enact
}

// EncodeFile returns the proposal file, with the votes so far. It fails for an invalid proposal.
func (a *Enact) EncodeFile() ([]byte, error) {
	if _, err := Encode(a); err != nil {
		return nil, err
	}
	data, err := json.MarshalIndent(proposalFile{Format: fileFormat, Version: formatVersion, Enact: *a}, "", "  ")
	return append(data, '\n'), err
}

// DecodeFile decodes a proposal file and verifies the signatures of its votes.
func DecodeFile(data []byte) (*Enact, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("proposal file has %d bytes, the limit is %d", len(data), MaxFileBytes)
	}
	var file proposalFile
	if err := types.DecodeJSONFile(data, &file); err != nil {
		return nil, err
	}
	if file.Format != fileFormat || file.Version != formatVersion {
		return nil, fmt.Errorf("file has format %.40q and version %d, expected %q and %d", file.Format, file.Version, fileFormat, formatVersion)
	}
	if _, err := Encode(&file.Enact); err != nil {
		return nil, err
	}
	return &file.Enact, file.VerifyVotes()
}
