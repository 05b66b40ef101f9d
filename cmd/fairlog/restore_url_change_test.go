package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/serving/restore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestRestoreRefusesABucketThatTheClusterHasLeft(t *testing.T) {
	source, address := startSourceWithOneRecord(t)
	bucket, err := objectstore.Open(address)
	source.requireNoError(err)
	ids, err := archive.ListIDs(bucket)
	source.requireNoError(err)
	a := archive.Open(bucket, ids[0], 1)
	source.requireNoError(a.PutURLChange(&metadatapb.ArchiveLocation{NextId: 1, Nonce: 9}))
	source.requireNoError(a.PutURLChange(&metadatapb.ArchiveLocation{NextId: 2, Nonce: 7}))
	_, err = restore.OpenSource(bucket, restore.Selection{})
	for _, expected := range []string{"url-changes/0000000000000002-0000000000000007", "copy the objects that it lacks"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("OpenSource error = %v, expected one that contains %q", err, expected)
		}
	}
	source.requireNoError(a.PutLocation(7))
	_, err = restore.OpenSource(bucket, restore.Selection{})
	source.requireNoError(err)
}

func TestRestoreRefusesANewBucketBeforeTheSecondCopy(t *testing.T) {
	source, address := startSourceWithOneRecord(t)
	copyDirectory := t.TempDir()
	original, err := objectstore.Open(address)
	source.requireNoError(err)
	bucket, err := objectstore.Open("file://" + copyDirectory)
	source.requireNoError(err)
	source.requireNoError(copyBucketDirectory(original, bucket, ""))
	source.checkCommand("append payments", "second\n", 0, "")
	source.waitForUploads()

	// A node with the new URL stores these objects.
	ids, err := archive.ListIDs(bucket)
	source.requireNoError(err)
	a, location := archive.Open(bucket, ids[0], 1), &metadatapb.ArchiveLocation{NextId: 1 << 40, Nonce: 7}
	source.requireNoError(errors.Join(a.PutLocation(location.Nonce), a.PutURLChange(location)))

	result := startRestoreTarget(t).restoreBucket(bucket, 0)
	knownissue.ExpectFailure(t, "restore-accepts-incomplete-copy", result.Error == "" && result.EndOffset == 1,
		"result = %+v with 2 archived records, expected an error", result)
}

func copyBucketDirectory(source, target objectstore.Bucket, directory string) error {
	names, err := source.List(directory, "", 1000)
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			err = errors.Join(err, copyBucketDirectory(source, target, directory+name))
		} else if object, getErr := source.GetSuffix(directory+name, 1<<20); !errors.Is(getErr, objectstore.ErrNotFound) {
			err = errors.Join(err, getErr, target.Put(directory+name, object))
		}
	}
	return err
}
