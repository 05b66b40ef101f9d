package objectstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func openBucket(t *testing.T, address string) Bucket {
	t.Helper()
	bucket, err := Open(address)
	if err != nil {
		t.Fatal(err)
	}
	return bucket
}

func putObjects(t *testing.T, bucket Bucket, directory string, names ...string) {
	t.Helper()
	var puts errgroup.Group
	puts.SetLimit(32)
	for _, name := range names {
		puts.Go(func() error { return bucket.Put(directory+name, []byte("0123456789")) })
	}
	if err := puts.Wait(); err != nil {
		t.Fatal(err)
	}
}

func checkListing(t *testing.T, bucket Bucket, directory string, expected ...string) {
	t.Helper()
	if actual, err := ListAll(bucket, directory); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("ListAll(%q) = %d names from %q, error = %v, expected %d", directory, len(actual),
			actual[:min(len(actual), 5)], err, len(expected))
	}
}

func checkBucket(t *testing.T, bucket Bucket) {
	putObjects(t, bucket, "", "a/1/x", "a/10/x", "a/2", "b")
	actual := make([]byte, 4)
	if err := bucket.Get("a/2", 3, actual); err != nil || string(actual) != "3456" {
		t.Errorf("Get = %q, error = %v, expected 3456", actual, err)
	}
	if err := bucket.Get("a/2", 8, actual); err == nil {
		t.Errorf("Get beyond the end = %q, expected an error", actual)
	}
	for sizeBytes, expected := range map[int]string{3: "789", 100: "0123456789"} {
		if actual, err := bucket.GetSuffix("b", sizeBytes); err != nil || string(actual) != expected {
			t.Errorf("GetSuffix(%d) = %q, error = %v, expected %q", sizeBytes, actual, err, expected)
		}
	}
	checkListing(t, bucket, "", "a/", "b")
	checkListing(t, bucket, "absent/")
	if actual, err := bucket.List("a/", "1/", 1); err != nil || !slices.Equal(actual, []string{"10/"}) {
		t.Errorf("List after 1/ = %q, error = %v, expected 10/", actual, err)
	}
	if err := bucket.Delete("b", "absent"); err != nil {
		t.Error(err)
	}
	if _, err := bucket.GetSuffix("b", 1); !errors.Is(err, ErrNotFound) {
		t.Errorf("error of a deleted object = %v, expected ErrNotFound", err)
	}
}

func checkPagedListings(t *testing.T, bucket Bucket) {
	var names, subdirectories, nested []string
	for index := range MaxPageSize + 20 {
		name := fmt.Sprintf("%04d", index)
		names, subdirectories, nested = append(names, name), append(subdirectories, name+"/"), append(nested, name+"/x")
	}
	putObjects(t, bucket, "flat/", names...)
	putObjects(t, bucket, "nested/", nested...)
	checkListing(t, bucket, "flat/", names...)
	checkListing(t, bucket, "nested/", subdirectories...)
	if err := DeleteAfter(bucket, "flat/", names[1]); err != nil {
		t.Error(err)
	}
	checkListing(t, bucket, "flat/", names[:2]...)
}

func TestMemoryIsABucket(t *testing.T) {
	checkBucket(t, new(Memory))
	checkPagedListings(t, new(Memory))
}

func TestDirectoryIsABucket(t *testing.T) { checkBucket(t, openBucket(t, "file://"+t.TempDir())) }

func TestDeleteRemovesOnlyAbandonedUploads(t *testing.T) {
	directory := t.TempDir()
	bucket := openBucket(t, "file://"+directory)
	putObjects(t, bucket, temporaryDirectory+"/", "abandoned", "running")
	if err := os.Chtimes(filepath.Join(directory, temporaryDirectory, "abandoned"), time.Time{},
		time.Now().Add(-time.Hour)); err != nil {
		t.Fatal(err)
	}
	if err := bucket.Delete(); err != nil {
		t.Fatal(err)
	}
	checkListing(t, bucket, temporaryDirectory+"/", "running")
}

func TestOpenNamesTheMistakeOfAURL(t *testing.T) {
	for address, expected := range map[string]string{
		"/var/archive":                "expected s3://",
		"file://archive":              "file:///ABSOLUTE_PATH",
		"s3:///prefix":                "expected s3://",
		"s3://bucket?endpiont=x":      `parameter "endpiont"`,
		"s3://bucket?addressing=host": "expected path or virtual",
		"s3://ledger--use1-az4--x-s3": "directory bucket",
		"s3://user:hunter@bucket":     "has credentials",
		"s3://user:hunter@[":          "missing ']'",
	} {
		if _, err := Open(address); err == nil || !strings.Contains(err.Error(), expected) ||
			strings.Contains(err.Error(), "hunter") {
			t.Errorf("error of Open(%q) = %v, expected %q and no password", address, err, expected)
		}
	}
}

// A link to itself shows which names Sync visits.
func TestSyncOfADirectoryBucketVisitsEveryCopiedObject(t *testing.T) {
	root := t.TempDir()
	bucket := openBucket(t, "file://"+root)
	putObjects(t, bucket, "", "copied/1/segment", "other/1/segment")
	if err := os.Symlink("inaccessible", filepath.Join(root, "copied/1/inaccessible")); err != nil {
		t.Fatal(err)
	}
	for directory, isFailureExpected := range map[string]bool{"copied/": true, "other/": false} {
		if err := bucket.Sync(directory); (err != nil) != isFailureExpected {
			t.Errorf("Sync(%q) = %v, expected a failure: %t", directory, err, isFailureExpected)
		}
	}
}
