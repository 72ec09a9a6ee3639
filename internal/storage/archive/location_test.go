package archive

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

func TestDamagedManifestAndGenesisAreRepairedOnlyByANodeOfTheirChain(t *testing.T) {
	for _, isGenesisMissing := range []bool{false, true} {
		n := createArchivedNode(t, nil)
		for _, name := range []string{manifestName, genesisName} {
			requireNoError(t, writeSmallObject(t.Context(), n.bucket, name, ReplaceObject, []byte("{")))
		}
		err := generateChain(2).openNode(t, crashfs.New(), n.bucket, testSettings).archiver.ArchiveAndPrune(t.Context())
		if content := chaintest.Must(readSmallObject(t.Context(), n.bucket, genesisName)); err == nil || string(content) != "{" {
			t.Fatalf("a node of another chain has adopted the archive, with the error %v", err)
		}
		if isGenesisMissing {
			requireNoError(t, n.fileSystem.Remove("archive/"+genesisName))
		}
		n = n.cloneNode()
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		n.requireArchived()
	}
}

// switchingBucket replaces Bucket with next when the object triggerName is opened, as a mount does.
type switchingBucket struct {
	Bucket
	next        Bucket
	triggerName string
}

func (b *switchingBucket) OpenObject(ctx context.Context, name string) (*vfs.Reader, error) {
	if name == b.triggerName {
		b.Bucket = b.next
	}
	return b.Bucket.OpenObject(ctx, name)
}

// readOnlyBucket fails the test at each write.
type readOnlyBucket struct {
	Bucket
	t *testing.T
}

func (b *readOnlyBucket) WriteObject(_ context.Context, name string, mode WriteMode, _ func(io.Writer) error) error {
	b.t.Errorf("the node writes %s, expected no write", name)
	return errUnavailable
}

func TestRunningNodeWritesNoObjectToTheArchiveOfAnotherChain(t *testing.T) {
	foreign := generateChain(2).openNode(t, crashfs.New(), nil, testSettings).appendHeights(testTip)
	requireNoError(t, foreign.archiver.ArchiveAndPrune(t.Context()))
	for _, name := range []string{genesisName, getSnapshotName(27), getEpochProofName(1), getSegmentName(store.Range{First: 11, Last: 20})} {
		t.Run(name, func(t *testing.T) {
			own := newFaultyBucket()
			bucket := &switchingBucket{Bucket: own, next: &readOnlyBucket{foreign.bucket, t}, triggerName: name}
			n := getTestChain().openNode(t, crashfs.New(), bucket, testSettings).appendHeights(testTip)
			if err := n.archiver.ArchiveAndPrune(t.Context()); err == nil || bucket.Bucket != bucket.next {
				t.Fatalf("error is %v, expected a failure after the change of the archive", err)
			}
			*bucket = switchingBucket{Bucket: own}
			requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
			n.requireArchived()
		})
	}
}

func TestSegmentsWithoutManifestAndGenesisAreAdoptedOnlyByANodeOfTheirChain(t *testing.T) {
	source, otherChain := createArchivedNode(t, nil), generateChain(2)
	for _, segmentFault := range []string{"intact", "unreadable"} {
		faultsByName := map[string]string{manifestName: "missing", genesisName: "missing"}
		for _, heights := range chaintest.Must(listSegments(t.Context(), source.bucket)) {
			faultsByName[getSegmentName(heights)] = segmentFault
		}
		_, bucket := source.restartWithFaults(t, faultsByName)
		err := otherChain.openNode(t, crashfs.New(), bucket, testSettings).appendHeights(testTip).archiver.ArchiveAndPrune(t.Context())
		if err == nil || bucket.writeCount > 0 {
			t.Errorf("%s segments: the error is %v after %d writes, expected an error and 0", segmentFault, err, bucket.writeCount)
			continue
		}
		bucket.unreadableNames = nil
		n := source.openNode(t, crashfs.New(), bucket, testSettings).appendHeights(testTip)
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		n.requireFullHistory(testTip)
	}
}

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

func TestIdleWriterNoticesALostArchiveWithinThePollInterval(t *testing.T) {
	n := createArchivedNode(t, nil).cloneNode()
	synctest.Test(t, func(t *testing.T) {
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		n.archiver.Bucket = DirectoryBucket{FileSystem: crashfs.New(), Path: "archive"}
		time.Sleep(manifestPollInterval)
		if err := n.archiver.ArchiveAndPrune(t.Context()); !errors.Is(err, errEmptyLocation) {
			t.Errorf("the error is %v, expected %v", err, errEmptyLocation)
		}
	})
	n.requireLostHeights(store.Range{First: 1, Last: testPrunedHeight})
}
