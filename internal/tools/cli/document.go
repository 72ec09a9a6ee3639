package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"reflect"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/outputfile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxDocumentBytes bounds a JSON file that firms exchange. A registration of 4,096 validators has 4 MB.
const maxDocumentBytes = 16 << 20

func readDocumentBytes(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxDocumentBytes+1))
	if len(data) > maxDocumentBytes {
		return nil, fmt.Errorf("%s has more than %d bytes", path, maxDocumentBytes)
	}
	return bytes.TrimPrefix(data, []byte("\uFEFF")), err
}

// readDocument decodes the JSON file at path, and refuses unknown fields.
func readDocument[T any](path string) (*T, error) {
	data, err := readDocumentBytes(path)
	if err != nil {
		return nil, err
	}
	document := new(T)
	if err := types.DecodeJSONFile(data, document); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return document, nil
}

func readDocuments[T any](paths []string) (documents []*T, err error) {
	documents = make([]*T, len(paths))
	for index := 0; index < len(paths) && err == nil; index++ {
		documents[index], err = readDocument[T](paths[index])
	}
	return documents, err
}

// writeDocument replaces only a document of the same type.
func writeDocument(path string, document any) error {
	data, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	return outputfile.Write(path, append(data, '\n'), 0o600, func(existing []byte) bool {
		return types.DecodeJSONFile(existing, reflect.New(reflect.Indirect(reflect.ValueOf(document)).Type()).Interface()) == nil
	})
}

// replaceFile writes data to path atomically, readable by the owner only.
func replaceFile(path string, data []byte) error {
	return vfs.WriteFileAtomically(vfs.OS{}, path, data)
}

// runOffline returns the RunE of a command that works only on files, so that every error is a refusal of its input.
func runOffline(run func(command *cobra.Command, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error { return newUsageError(run(command, arguments)) }
}
