package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk/importer"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestImportWhoseFirstKeyHasExpiredDoesNotStartAgain(t *testing.T) {
	t.Parallel()
	node, runner := startMockCluster(t, mocknode.Options{})
	horizon := time.Now().Add(-24 * time.Hour)
	runner.checkCommand("append payments --import-id growing", "a\n", 0, "appended 1 record")
	runner.checkCommand("append payments --import-id growing", "a\nb\n", 0, "appended 1 record")
	node.ExpireKey("import/growing/0/0", horizon)
	runner.checkCommand("append payments --import-id growing", "a\nb\nc\n", exitFailure, "nothing was appended")

	runner.writeFile("old", "old\n")
	runner.requireNoError(os.Chtimes(filepath.Join(runner.directory, "old"), time.Time{}, horizon.Add(-time.Hour)))
	runner.checkCommand("append payments --file old", "", exitFailure, "--new-import")
	runner.checkStdout("read payments", "a\nb\n")

	runner.writeFile("recent", "recent\n")
	runner.checkCommand("append payments --file recent", "", 0, "appended 1 record")
	runner.checkCommand("append payments --file old --new-import", "", 0, "appended 1 record")
	runner.checkCommand("append payments --import-id unused", "d\n", 0, "appended 1 record")
}

func TestGeneratedImportIDResumesWithATokenThatCannotRead(t *testing.T) {
	t.Parallel()
	node, runner := startMockCluster(t, mocknode.Options{CheckRead: func(*fairlogv1.ReadRequest) *fairlogv1.Failure {
		return fairlogv1.NewRefusal(fairlogv1.Reason_PERMISSION_DENIED, "the token lacks the scope read")
	}})
	node.ExpireKey("unrelated", time.Now().Add(-24*time.Hour))
	runner.checkCommand("append payments --import-id "+importer.NewID(), "a\nb\n", 0, "appended 2 records")
}
