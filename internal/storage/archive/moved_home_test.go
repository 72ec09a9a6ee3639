package archive

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

func TestUnmountedArchiveIsAwaitedUnderAnotherPath(t *testing.T) {
	type paths struct{ home, location string }
	absoluteHome := chaintest.Must(filepath.Abs("home"))
	for name, test := range map[string]struct {
		before, after paths
		expected      error
	}{
		"moved home":                  {paths{"/a", "/a/archive"}, paths{"/b/c", "/b/c/archive"}, errEmptyLocation},
		"moved home, archive outside": {paths{"/a", "/mnt/archive"}, paths{"/b/c", "/mnt/archive"}, errEmptyLocation},
		"moved home, S3":              {paths{"/a", "s3://bucket/v0"}, paths{"/b", "s3://bucket/v0"}, errEmptyLocation},
		"absolute home":               {paths{"home", "home/archive"}, paths{absoluteHome, absoluteHome + "/archive"}, errEmptyLocation},
		"trailing slash":              {paths{"/a", "/mnt/archive"}, paths{"/a", "/mnt/archive/"}, errEmptyLocation},
		"new directory":               {paths{"/a", "/a/archive"}, paths{"/a", "/a/archive2"}, nil},
		"new S3 prefix":               {paths{"/a", "s3://bucket/v0"}, paths{"/a", "s3://bucket/v1"}, nil},
	} {
		n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(11)
		archiveToEmptyBucket := func(current paths) error {
			config := n.archiver.ArchiverConfig
			config.HomeDirectory, config.Settings.Location, config.Bucket = current.home, current.location, newFaultyBucket()
			return NewArchiver(config).ArchiveAndPrune(t.Context())
		}
		requireNoError(t, archiveToEmptyBucket(test.before))
		if err := archiveToEmptyBucket(test.after); !errors.Is(err, test.expected) {
			t.Errorf("%s: the error is %v, expected %v", name, err, test.expected)
		}
		requireNoError(t, vfs.WriteFileAtomically(n.fileSystem, "data/"+locationFileName, []byte("1 "+test.before.location+"\n")))
		if err := archiveToEmptyBucket(test.before); !errors.Is(err, errEmptyLocation) {
			t.Errorf("%s: with the file of 0.3.0 the error is %v, expected %v", name, err, errEmptyLocation)
		}
	}
}

func TestUnmountedArchiveIsAwaitedAfterAMoveWithTheLocationFileOf030(t *testing.T) {
	for _, test := range []struct {
		recorded, location string
		expected           error
	}{
		{"/old-home/archive", "/new/home/archive", errEmptyLocation},
		{"archive", "/new/home/archive", errEmptyLocation},
		{"../home/mnt/archive", "/new/home/mnt/archive", errEmptyLocation},
		{"/old/archives/v0", "/new/archives/v0", errEmptyLocation},
		{"/old-home/first-archive", "/new/home/archive", nil},
		{"/old-home/archive", "/new/home/archive2", nil},
		{"/mnt/archive", "/mnt2/archive", nil},
		{"s3://bucket/archive", "/new/home/archive", nil},
		{"/old-home/archive", "s3://bucket/archive", nil},
	} {
		n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(11)
		requireNoError(t, vfs.WriteFileAtomically(n.fileSystem, "data/"+locationFileName, []byte("1 "+test.recorded+"\n")))
		config := n.archiver.ArchiverConfig
		config.HomeDirectory, config.Settings.Location, config.Bucket = "/new/home", test.location, newFaultyBucket()
		if err := NewArchiver(config).ArchiveAndPrune(t.Context()); !errors.Is(err, test.expected) {
			t.Errorf("from %s to %s: the error is %v, expected %v", test.recorded, test.location, err, test.expected)
		}
	}
}

func TestRestoreAddsOnlyALocationWithAnArchiveToTheRecordedOnes(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(11)
	getConfig := func(location string, bucket Bucket) ArchiverConfig {
		config := n.archiver.ArchiverConfig
		config.HomeDirectory, config.Settings.Location, config.Bucket = "/home", location, bucket
		return config
	}
	requireNoError(t, NewArchiver(getConfig("/own", n.bucket)).ArchiveAndPrune(t.Context()))
	for _, config := range []ArchiverConfig{getConfig("s3://copy", n.bucket), getConfig("/copy", n.bucket), getConfig("/empty", newFaultyBucket())} {
		requireNoError(t, RecordRestoredLocation(t.Context(), config))
	}
	for _, location := range []string{"/own", "s3://copy", "/copy"} {
		if err := NewArchiver(getConfig(location, newFaultyBucket())).ArchiveAndPrune(t.Context()); !errors.Is(err, errEmptyLocation) {
			t.Errorf("%s: the error is %v, expected %v", location, err, errEmptyLocation)
		}
	}
	requireNoError(t, NewArchiver(getConfig("/empty", newFaultyBucket())).ArchiveAndPrune(t.Context()))
}
