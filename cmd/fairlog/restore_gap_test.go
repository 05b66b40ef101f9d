package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func TestRestoreThatSkipsGapsStartsAboveAMissingSegment(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	source := startArchivingCluster(t, 1, "file://"+directory, segmentInterval)
	source.checkCommand("tenant create payments", "", 0, "")
	appendRecord := func(c *processCluster, key string) client.AppendResult {
		result, err := c.appendWithKey("payments", key, bytes.Repeat([]byte(key), 300_000))
		c.requireNoError(err)
		return result
	}
	var lostPaths []string
	for _, key := range []string{"first", "second", "third"} {
		earlierPaths, _ := filepath.Glob(directory + "/*/tenants/*/*")
		appendRecord(source, key)
		if source.waitForEviction("payments"); key == "second" {
			lostPaths, _ = filepath.Glob(directory + "/*/tenants/*/*")
			lostPaths = slices.DeleteFunc(lostPaths, func(path string) bool { return slices.Contains(earlierPaths, path) })
		}
	}
	expected := source.readLog("payments --offset 2")
	source.waitForUploads()
	source.requireNoError(source.Stop())
	lostDirectory := t.TempDir()
	for _, path := range lostPaths {
		source.requireNoError(os.Rename(path, filepath.Join(lostDirectory, filepath.Base(path))))
	}

	target, command := startRestoreTarget(t), "restore --archive-url file://"+directory
	target.waitUntil(target.newContext(), "the error of the gap", func() bool {
		result := target.restoreIntercepted("file://"+directory, time.Second, func(string, bool) error { return nil })
		return strings.Contains(result.Error, "lacks the offsets 1 to 1") && strings.Contains(result.Error, "--skip-gaps")
	})
	for range 2 {
		if output := target.checkCommand(command+" --skip-gaps", "", 0, ""); !strings.Contains(output, "it starts at offset 2") {
			t.Errorf("output = %q, expected the start offset", output)
		}
	}
	target.checkLog("payments", expected)
	_, err := target.sdk.Read(target.newContext(), client.ReadRequest{Tenant: "payments", Offset: 1})
	target.checkReason("read in the gap", err, fairlogv1.Reason_OFFSET_TRIMMED)
	for key, expectedOffset := range map[string]uint64{"first": 0, "third": 2} {
		if result := appendRecord(target, key); !result.Duplicate || result.FirstOffset != expectedOffset {
			t.Errorf("retry of %s = %+v, expected a duplicate at offset %d", key, result, expectedOffset)
		}
	}
	for _, path := range lostPaths {
		source.requireNoError(os.Rename(filepath.Join(lostDirectory, filepath.Base(path)), path))
	}
	target.checkCommand(command, "", exitFailure, "was restored from offset 2, and the archive starts at offset 0")
}

func TestRestoreThatSkipsGapsStartsAboveAMissingPack(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	lostPaths, _ := filepath.Glob(strings.TrimPrefix(address, "file://") + "/*/packs/1/*")
	source.checkCommand("append payments", "second\n", 0, "")
	source.waitForUploads()
	source.applyToNodes(source.Kill, 1)
	for _, path := range lostPaths {
		source.requireNoError(os.Remove(path))
	}
	target := startRestoreTarget(t)
	target.checkCommand("restore --archive-url "+address, "", exitFailure, "--skip-gaps")
	target.checkCommand("restore --skip-gaps --archive-url "+address, "", 0, "")
	target.checkStdout("read payments", "second\n")
}

func TestRestoreRefusesATenantThatLacksTheKeysOfAReturnedPack(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	paths, _ := filepath.Glob(strings.TrimPrefix(address, "file://") + "/*/packs/1/*")
	source.checkCommand("append payments", "second\n", 0, "")
	source.checkCommand("trim payments 1 --yes", "", 0, "")
	source.waitForUploads()
	source.applyToNodes(source.Kill, 1)
	lostDirectory := t.TempDir()
	for _, path := range paths {
		source.requireNoError(os.Rename(path, filepath.Join(lostDirectory, filepath.Base(path))))
	}
	target := startRestoreTarget(t)
	target.checkCommand("restore --skip-gaps --archive-url "+address, "", 0, "")
	for _, path := range paths {
		source.requireNoError(os.Rename(filepath.Join(lostDirectory, filepath.Base(path)), path))
	}
	target.checkCommand("restore --archive-url "+address, "", exitFailure, "was restored with --skip-gaps")
}

func TestRestoreThatSkipsGapsContinuesEachStreamAtItsHighestVersion(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	pattern := strings.TrimPrefix(address, "file://") + "/*/packs/1/*"
	var lostPaths []string
	for index, streams := range [][]string{{"both", "below"}, {"both", "between", "later"}, {"between"}, {"both", "below"}, {"both", "later"}} {
		earlierPaths, _ := filepath.Glob(pattern)
		_, err := source.sdk.Append(source.newContext(), client.AppendRequest{Tenant: "payments", Records: make([][]byte, len(streams)), Streams: streams})
		source.requireNoError(err)
		if source.waitForUploads(); index%2 == 1 {
			paths, _ := filepath.Glob(pattern)
			lostPaths = append(lostPaths, slices.DeleteFunc(paths, func(path string) bool { return slices.Contains(earlierPaths, path) })...)
		}
	}
	source.applyToNodes(source.Kill, 1)
	for _, path := range lostPaths {
		source.requireNoError(os.Remove(path))
	}
	target := startRestoreTarget(t)
	target.checkCommand("restore --skip-gaps --archive-url "+address, "", 0, "")
	// The second version of "below" is lost without a trace.
	for name, expected := range map[string]struct {
		version     uint64
		recordCount int
	}{"both": {4, 1}, "later": {2, 1}, "between": {2, 0}, "below": {1, 0}} {
		page, err := target.sdk.ReadStream(target.newContext(), client.ReadStreamRequest{Tenant: "payments", Stream: name})
		if err != nil || page.Version != expected.version || len(page.Records) != expected.recordCount {
			t.Errorf("stream %s = %+v with error %v, expected %+v", name, page, err, expected)
		}
	}
}
