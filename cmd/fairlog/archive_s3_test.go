//go:build s3

package main

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/s3server"
)

func TestRestoreRebuildsTenantsFromUnreliableS3(t *testing.T) {
	server := s3server.Start(t)
	server.FailurePeriod.Store(15)
	checkRestore(t, server.GetURL("production"), segmentInterval, s3server.Environment...)
	if actual := server.FailureCount.Load(); actual < 3 {
		t.Errorf("FailureCount = %d, expected one of each of the 3 kinds", actual)
	}
}
