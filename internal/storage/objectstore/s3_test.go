//go:build s3

package objectstore

import (
	"errors"
	"strings"
	"testing"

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
