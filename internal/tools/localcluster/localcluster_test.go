package localcluster

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// The tests with real nodes are in cmd/fairlog/dev_test.go, where the test binary can serve as one.

func TestNodesAreAssignedToZonesInBlocks(t *testing.T) {
	for expected, zoneCount := range map[string]int{"aaaabbbbcccc": 3, "aabbc": 3, "ab": 3, "aaa": 1} {
		actual := ""
		for index := range expected {
			actual += GetZone(index+1, len(expected), zoneCount)
		}
		if actual != expected {
			t.Errorf("zones = %s, expected %s", actual, expected)
		}
	}
}

func TestFindDescriptionPrefersTheWorkingDirectoryToThePointer(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	t.Chdir(t.TempDir())
	if _, err := FindDescription(); !errors.Is(err, ErrNoCluster) {
		t.Fatalf("error without a cluster = %v, expected ErrNoCluster", err)
	}
	if err := RecordDirectory("recorded"); err != nil {
		t.Fatal(err)
	}
	for _, directory := range []string{"recorded", DefaultDirectory} {
		if err := errors.Join(os.Mkdir(directory, 0o700), writeDescription(directory, &Description{AdminToken: directory, Nodes: []NodeDescription{{ID: 1}}})); err != nil {
			t.Fatal(err)
		}
		if actual, err := FindDescription(); err != nil || actual.AdminToken != directory {
			t.Errorf("description = %+v, %v, expected that of %s", actual, err, directory)
		}
	}
}

func TestWatchdogKillsTheListedGroupsAndDeletesTheDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "with space")
	child := exec.Command("sleep", "600")
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := errors.Join(os.Mkdir(directory, 0o700), child.Start()); err != nil {
		t.Fatal(err)
	}
	w, err := startWatchdog(directory)
	if err != nil {
		t.Fatal(err)
	}
	w.setProcessGroups([]int{child.Process.Pid})
	if err := w.stop(); err != nil {
		t.Fatal(err)
	}
	if err := child.Wait(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Errorf("exit of the child = %v, expected killed", err)
	}
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("stat of the directory = %v, expected that it does not exist", err)
	}
}

func TestFailedStartNamesTheCauseAndLeavesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	for expected, options := range map[string]Options{
		"find the server binary": {Binary: "./absent"},
		"node count is -1":       {NodeCount: -1},
		"parse node wrapper":     {NodeWrapper: "'unterminated"},
		"is not available":       {Binary: "false", BasePort: listener.Addr().(*net.TCPAddr).Port},
		"initialize node":        {Binary: "false"},
		"first line of node 1":   {Binary: "true", NodeCount: 1, NodeWrapper: "sh -c 'echo first line of node {id}; exit 7'"},
	} {
		options.Directory, options.Temporary = t.TempDir(), true
		if _, err := Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
		if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
			t.Errorf("after %q, the directory has %v, expected nothing", expected, entries)
		}
	}
}
