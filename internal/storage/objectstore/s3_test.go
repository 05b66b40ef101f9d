//go:build s3

package objectstore

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/hollowmere/fairlog/internal/tools/s3server"
)

func TestS3IsABucket(t *testing.T) {
	server := s3server.Start(t)
	checkBucket(t, openBucket(t, server.GetURL("")))
	checkPagedListings(t, openBucket(t, server.GetURL("paged/prefix/")))

	server.FailurePeriod.Store(4)
	checkBucket(t, openBucket(t, server.GetURL("unreliable")))
	if actual := server.FailureCount.Load(); actual < 3 {
		t.Errorf("FailureCount = %d, expected one of each of the 3 kinds", actual)
	}
	server.FailurePeriod.Store(0)

	// Neither mistake may look like a missing object, which the archive takes for a deleted one.
	absent := openBucket(t, strings.Replace(server.GetURL(""), "s3://", "s3://absent-", 1))
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	for expected, bucket := range map[string]Bucket{"NoSuchBucket": absent,
		"SignatureDoesNotMatch": openBucket(t, server.GetURL(""))} {
		if _, err := bucket.List("", "", 1); err == nil || errors.Is(err, ErrNotFound) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %s", err, expected)
		}
	}
}

func TestS3FindsOldVersions(t *testing.T) {
	server := s3server.Start(t)
	bucket := openBucket(t, server.GetURL("prefix"))
	checkOldVersionCount := func(after string, expected int) {
		t.Helper()
		if listsVersions, err := bucket.ListsVersions("marker"); !listsVersions {
			t.Fatalf("ListsVersions = false, error = %v, expected true", err)
		}
		actual := 0
		if _, err := bucket.FindVersion("a/", after, func(version Version) bool {
			if !version.IsCurrent {
				actual++
			}
			return false
		}); err != nil || actual != expected {
			t.Errorf("old versions after %q = %d, error = %v, expected %d", after, actual, err, expected)
		}
	}
	putObjects(t, bucket, "", "marker")
	checkOldVersionCount("", 0)

	server.SetVersioning(types.BucketVersioningStatusEnabled)
	var names []string
	for index := range MaxPageSize/2 + 20 {
		names = append(names, fmt.Sprintf("a/1/%04d", index))
	}
	putObjects(t, bucket, "", names...)
	putObjects(t, bucket, "", names...)
	lastName := names[len(names)-1]
	if err := bucket.Delete(lastName); err != nil {
		t.Fatal(err)
	}
	if actual, err := bucket.FindVersion("a/", "", func(version Version) bool { return !version.DeleteTime.IsZero() }); actual == nil || actual.Name != lastName {
		t.Errorf("first deleted version = %v, error = %v, expected one of %s", actual, err, lastName)
	}
	checkOldVersionCount("", len(names)+1)
	checkOldVersionCount(names[9], len(names)+1-10)

	server.SetVersioning(types.BucketVersioningStatusSuspended)
	checkOldVersionCount("", len(names)+1)
	server.ExpireVersions()
	checkOldVersionCount("", 0)
}
