package main

import (
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/serving/restore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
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
