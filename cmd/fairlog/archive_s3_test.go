//go:build s3

package main

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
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

func TestErasureNamesWhatKeepsItsCopiesInS3(t *testing.T) {
	server := s3server.Start(t)
	server.EnableObjectLock()
	server.DeniesVersionListing.Store(true)
	c := startProcessCluster(t, localcluster.Options{
		NodeCount: 3, GroupCount: 1, ArchiveURL: server.GetURL("production"),
		ExtraArguments: []string{"--archive-interval=100ms", "--archive-local-age=0"},
	})
	waitForObstacle := func(text string) {
		c.waitForOutput("tenant deletions", text)
		c.waitForOutput("status", text)
	}
	for _, name := range []string{"deleted", "remaining"} {
		c.checkCommand("tenant create "+name, "", 0, "")
	}
	c.fillTenant("deleted")
	c.waitForUploads()
	c.checkCommand("tenant delete deleted --yes", "", 0, "")
	waitForObstacle("s3:ListBucketVersions")
	c.fillTenant("remaining")
	c.waitForUploads()

	server.DeniesVersionListing.Store(false)
	waitForObstacle("keeps old versions")
	server.SetLegalHolds(types.ObjectLockLegalHoldStatusOn)
	waitForObstacle("a legal hold of Object Lock")

	server.SetLegalHolds(types.ObjectLockLegalHoldStatusOff)
	c.waitUntil(c.newContext(), "the erasure", func() bool {
		server.ExpireVersions()
		response, err := c.sdk.Cluster().ListDeletions(c.newContext(), &fairlogv1.ListDeletionsRequest{})
		return err == nil && response.Deletions[0].EraseTime != nil
	})
}
