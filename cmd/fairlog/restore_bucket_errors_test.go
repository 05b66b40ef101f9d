package main

import (
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"
)

// Each attempt downloads every page of keys, so without retries each has a failed download.
func TestRestoreEndsWhileSomeDownloadsFail(t *testing.T) {
	t.Parallel()
	const keyPageCount = 4
	source, address := startSourceWithOneRecord(t)
	for index := range keyPageCount {
		source.checkCommand(fmt.Sprint("resolve payments fenced-", index), "", 0, "")
		source.waitForUploads()
	}
	target := startRestoreTarget(t)
	var downloadCount atomic.Int64
	result := target.restoreIntercepted(address, 20*time.Second, func(_ string, isManifest bool) error {
		if !isManifest && downloadCount.Add(1)%keyPageCount == 0 {
			return io.ErrUnexpectedEOF
		}
		return nil
	})
	if result.Error != "" || result.EndOffset != 1 {
		t.Fatalf("result = %+v, expected end offset 1", result)
	}
	for index := range keyPageCount {
		target.checkCommand(fmt.Sprint("append payments --key fenced-", index), "late\n", exitFailure, "KEY_FENCED")
	}
}
