package main

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// A behavior with one of these prefixes starts with a history of 256 MiB, on the disks or in an archive.
const (
	diskPrefix    = "disk-"
	archivePrefix = "archive-"

	historyRecordBytes = 1 << 10
	historyAppendBytes = 512 << 10
	historyRecordCount = 256 << 10
	archiveInterval    = 200 * time.Millisecond
)

func init() {
	chooseOffset := func() uint64 { return initialEndOffset + mathrand.Uint64N(historyRecordCount) }
	for _, prefix := range []string{diskPrefix, archivePrefix} {
		behaviors[prefix+"read-1k"] = callUnary("LogService/Read", 8, func() any { return newRead(chooseOffset(), 1) })
		behaviors[prefix+"read-1m"] = callUnary("LogService/Read", 1, func() any { return newRead(chooseOffset(), 1<<20) })
		behaviors[prefix+"search"] = callUnary("ClusterService/CheckDeletion", 8, func() any {
			return &fairlogv1.CheckDeletionRequest{Name: neighborTenant, TrimOffset: chooseOffset()}
		})
	}
}

// writeHistory appends the history of a behavior that has one.
func writeHistory(ctx context.Context, admin *client.Client, tenant, behaviorName string) error {
	if !strings.HasPrefix(behaviorName, diskPrefix) && !strings.HasPrefix(behaviorName, archivePrefix) {
		return nil
	}
	random := make([]byte, historyAppendBytes/2)
	for range historyRecordCount * historyRecordBytes / historyAppendBytes {
		_, _ = rand.Read(random)
		records := slices.Collect(slices.Chunk(hex.AppendEncode(nil, random), historyRecordBytes))
		if _, err := admin.Append(ctx, client.AppendRequest{Tenant: tenant, Records: records}); err != nil {
			return err
		}
	}
	time.Sleep(30 * archiveInterval) // For the uploads and the eviction.
	return nil
}
