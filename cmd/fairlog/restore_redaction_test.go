package main

import (
	"strings"
	"sync"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// redactTrimmedAppends waits until the chain of the only tenant starts at startOffset. It then stops the only node,
// and does what that would once the keys of the trimmed appends have expired: it archives the key horizon, and redacts.
func (c *processCluster) redactTrimmedAppends(address string, startOffset uint64) {
	bucket, err := objectstore.Open(address)
	c.requireNoError(err)
	ids, err := archive.ListIDs(bucket)
	c.requireNoError(err)
	a := archive.Open(bucket, ids[0], 1)
	catalog, err := a.ReadCatalog()
	c.requireNoError(err)
	var log *groupstate.Log
	c.waitUntil(c.newContext(), "a segment with the trim", func() bool {
		log, err = a.FindChainedLog(catalog.Tenants[0])
		return err == nil && log != nil && log.Start.Offset == startOffset
	})
	c.applyToNodes(c.Kill, 1)
	head, err := a.FindHead(catalog.Tenants[0])
	c.requireNoError(err)
	log.KeyHorizon = log.Start.PreviousCommitTime + 1
	part := &archivepb.Part{TenantId: log.TenantID, LogEpoch: head.LogEpoch, PreviousOffset: log.EndOffset, EndOffset: log.EndOffset}
	part.Log, part.Ages = log.EncodeForArchive(groupstate.DescriptorFormatVersion)
	chain, id := archive.Chain{Archive: a, TenantID: log.TenantID, Head: log.Archive.Head}, log.Archive.Head
	id.Sequence++
	_, err = chain.PutSegment(id, new(archive.Builder), part, log.Archive.Chained.End)
	c.requireNoError(err)
	chain.Head = id
	c.requireNoError(chain.RedactExpired(groupstate.Progress{StartOffset: startOffset, KeyHorizon: log.KeyHorizon}, groupstate.Progress{}))
}

func TestRestoreSelectsALaterStateAfterARedaction(t *testing.T) {
	t.Parallel()
	address := "file://" + t.TempDir()
	source, target := startArchivingCluster(t, 1, address, segmentInterval), startRestoreTarget(t)
	source.checkCommand("tenant create payments", "", 0, "")
	source.checkCommand("append payments", "first\n", 0, "")
	source.checkCommand("append payments", "second\n", 0, "")
	source.waitForEviction("payments")
	source.waitForUploads()
	changeSource := sync.OnceFunc(func() {
		source.checkCommand("trim payments 1 --yes", "", 0, "")
		source.redactTrimmedAppends(address, 1)
	})
	result := target.restoreIntercepted(address, 0, func(name string, isManifest bool) error {
		if strings.Contains(name, "/tenants/") && !isManifest {
			changeSource()
		}
		return nil
	})
	if result.Error != "" {
		t.Fatalf("result = %+v, expected no error", result)
	}
	target.checkStdout("read payments", "second\n")
}
