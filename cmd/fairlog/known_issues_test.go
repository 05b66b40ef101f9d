package main

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// readOutput runs commandLine, and returns its stdout and stderr, whatever its exit code.
func (r *commandRunner) readOutput(commandLine, input string) string {
	process := r.newProcess(commandLine)
	process.Stdin = strings.NewReader(input)
	output, _ := process.CombinedOutput()
	return string(output)
}

func TestChangeOfTheURLToAnOutdatedCopyLosesNoRecord(t *testing.T) {
	original, copied, urlPath := t.TempDir(), t.TempDir(), t.TempDir()+"/url"
	wrapper := urlPath + ".sh"
	if err := errors.Join(os.WriteFile(wrapper, []byte(`FAIRLOG_ARCHIVE_URL=$(cat "`+urlPath+`") exec "$@"`), 0o600),
		os.WriteFile(urlPath, []byte("file://"+original), 0o600)); err != nil {
		t.Fatal(err)
	}
	c := startProcessCluster(t, localcluster.Options{
		NodeCount: 1, GroupCount: 1, NodeWrapper: "sh " + wrapper, ExtraArguments: []string{"--archive-interval=100ms", "--archive-local-age=0"},
	})
	c.checkCommand("tenant create payments", "", 0, "")
	c.waitForUploads()
	c.applyToNodes(c.Pause, 1)
	c.requireNoError(os.CopyFS(copied, os.DirFS(original)))
	c.applyToNodes(c.Resume, 1)
	record := strings.Repeat("r", 2<<20)
	_, err := c.appendWithKey("payments", "key", []byte(record))
	c.requireNoError(err)
	c.waitForEviction("payments")
	c.checkStdout("read payments", record+"\n")
	c.applyToNodes(c.Terminate, 1)
	c.requireNoError(os.WriteFile(urlPath, []byte("file://"+copied), 0o600))
	c.applyToNodes(c.Restart, 1)
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	output := c.readOutput("read payments --timeout 3s", "")
	knownissue.AllowFailure(t, "url-change-to-copy-splits-chains", output != record+"\n", "a read = %.300q, expected the record", output)
}
