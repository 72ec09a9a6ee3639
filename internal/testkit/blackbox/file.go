package blackbox

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

const fileVersion = 2

func getFileHeader(value any) string { return fmt.Sprintf("%T version %d", value, fileVersion) }

// WriteFile stores a record or an audit as compressed gob.
func WriteFile[T Record | Audit](path string, value *T) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	encoder := gob.NewEncoder(compressor)
	return errors.Join(encoder.Encode(getFileHeader(value)), encoder.Encode(value), compressor.Close(), file.Sync(), file.Close())
}

// ReadFile loads what WriteFile stored.
func ReadFile[T Record | Audit](path string) (*T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	value, err := decodeFile[T](file)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return value, nil
}

func decodeFile[T Record | Audit](input io.Reader) (*T, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	decoder, value, header := gob.NewDecoder(decompressor), new(T), ""
	if err := decoder.Decode(&header); err != nil {
		return nil, err
	}
	if expected := getFileHeader(value); header != expected {
		return nil, fmt.Errorf("the file holds %q, expected %q", header, expected)
	}
	if err := decoder.Decode(value); err != nil {
		return nil, err
	}
	_, err = io.Copy(io.Discard, decompressor) // Verifies the checksum.
	return value, err
}

// CheckFiles is Check for files. Each of outages is a start and an end at which no quorum was running.
func CheckFiles(recordPath string, auditPaths []string, outages [][2]time.Time) (*Report, error) {
	record, err := ReadFile[Record](recordPath)
	if err != nil {
		return nil, err
	}
	for _, outage := range outages {
		record.Outages = append(record.Outages, Interval{outage[0].Sub(record.StartTime), outage[1].Sub(record.StartTime)})
	}
	audits := make([]*Audit, len(auditPaths))
	for index, path := range auditPaths {
		if audits[index], err = ReadFile[Audit](path); err != nil {
			return nil, err
		}
	}
	return Check(record, audits)
}
