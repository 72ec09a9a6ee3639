package config

import (
	"errors"
	"strings"
	"testing"
)

func TestStorageSettingsAreValidated(t *testing.T) {
	for overrides, expectedKey := range map[string]string{
		"archive.location=archive archive.retain_heights=5":                          "",
		"archive.location=s3://bucket/a archive.s3_endpoint=https://storage.invalid": "",
		"archive.location=s3://bucket archive.s3_endpoint=http://127.0.0.1:9":        "",
		"archive.location=s3://bucket archive.s3_endpoint=http://storage.invalid":    "archive.s3_endpoint",
		"archive.location=s3://bucket":                                               "archive.s3_endpoint",
		"archive.location=s3://":                                                     "archive.location",
		"archive.location=gs://bucket":                                               "archive.location",
		"archive.retain_heights=5":                                                   "archive.retain_heights",
		"archive.segment_heights=0":                                                  "archive.segment_heights",
		"archive.snapshot_interval_heights=0":                                        "archive.snapshot_interval_heights",
		"storage.log_segment_bytes=1":                                                "storage.log_segment_bytes",
		"storage.scrub_bytes_per_second=-1":                                          "storage.scrub_bytes_per_second",
		"index.cache_bytes=0":                                                        "index.cache_bytes",
	} {
		config := NewDefault()
		for override := range strings.FieldsSeq(overrides) {
			if err := config.ApplyOverride(override); err != nil {
				t.Fatal(err)
			}
		}
		err := config.validateStorage()
		if keyError, _ := errors.AsType[*KeyError](err); (err == nil) != (expectedKey == "") || (err != nil && keyError.Key != expectedKey) {
			t.Errorf("%s gave %v, expected an error for key %q", overrides, err, expectedKey)
		}
	}
}
