package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// startDevCluster runs `fairlog dev` on free ports until the cluster is ready.
func startDevCluster(r *commandRunner, arguments string) (*exec.Cmd, *localcluster.Description) {
	r.t.Helper()
	var stderr strings.Builder
	process := r.newProcess("dev --data-dir cluster --base-port 0 " + arguments)
	process.Stderr = &stderr
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	stdout, err := process.StdoutPipe()
	r.requireNoError(err)
	r.requireNoError(process.Start())
	r.t.Cleanup(func() { _ = process.Wait() }) // The end of the test cancels the process.
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if strings.Contains(lines.Text(), "is ready") {
			description, err := localcluster.LoadDescription(filepath.Join(r.directory, "cluster"))
			r.requireNoError(err)
			return process, description
		}
	}
	r.t.Fatalf("fairlog dev ended with %v: %s", process.Wait(), &stderr)
	return nil, nil
}

func TestDevRestartsItsClusterFromTheDirectory(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	process, description := startDevCluster(runner, "--groups 2 --tls")
	runner.checkCommand("tenant create payments", "", 0, "")
	runner.checkCommand("append payments", "first record\n", 0, "")
	runner.checkCommand("dev --data-dir cluster", "", exitFailure, "in use by another local cluster")
	runner.requireNoError(process.Process.Signal(syscall.SIGTERM))
	runner.requireNoError(process.Wait())
	for _, node := range description.Nodes {
		if err := syscall.Kill(node.PID, 0); err == nil {
			t.Errorf("node %d still runs after dev ended", node.ID)
		}
	}
	runner.checkCommand("read payments", "", exitFailure, "no local cluster is running")
	runner.checkCommand("dev --data-dir cluster --nodes 5", "", exitFailure, "holds a cluster of 3 nodes, 3 zones and 2 groups")
	startDevCluster(runner, "")
	runner.checkCommand("read payments", "", 0, "first record")
}

func TestLocalClusterAddsANodeAndRestoresAnOldCopy(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	ctx := runner.newContext()
	cluster, err := localcluster.Start(ctx, localcluster.Options{GroupCount: 1})
	runner.requireNoError(err)
	defer func() { runner.requireNoError(cluster.Stop()) }()
	clusterFlag := " --cluster-file " + cluster.GetDirectory()
	runner.checkCommand("tenant create payments"+clusterFlag, "", 0, "")

	runner.requireNoError(cluster.Kill(3))
	oldCopy, err := cluster.CopyDataDirectory(3)
	runner.requireNoError(err)
	runner.requireNoError(cluster.Restart(3))
	runner.requireNoError(cluster.WaitUntilReady(ctx))
	runner.checkCommand("append payments"+clusterFlag, "after the copy\n", 0, "")
	runner.requireNoError(cluster.RestoreDataDirectory(3, oldCopy))
	runner.requireNoError(cluster.Restart(3))
	nodeID, err := cluster.AddNode(ctx, "a")
	runner.requireNoError(err)
	runner.requireNoError(cluster.WaitUntilReady(ctx))

	connection, err := client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints()[nodeID-1:], Token: cluster.GetAdminToken()})
	runner.requireNoError(err)
	defer func() { _ = connection.Close() }()
	if page, err := connection.Read(ctx, client.ReadRequest{Tenant: "payments"}); err != nil || page.EndOffset != 1 {
		t.Errorf("read through node %d = %+v, %v, expected 1 record", nodeID, page, err)
	}
	if exits := cluster.GetUnexpectedExits(); len(exits) > 0 {
		t.Errorf("unexpected exits = %v", exits)
	}
}

func TestDevRestartsItsClusterWithoutARemovedNode(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	process, _ := startDevCluster(runner, "--nodes 4 --groups 1")
	runner.checkNodeCommand("node drain 1", 0, "")
	runner.checkNodeCommand("node remove 1", 0, "")
	runner.requireNoError(process.Process.Signal(syscall.SIGTERM))
	runner.requireNoError(process.Wait())
	if _, description := startDevCluster(runner, ""); len(description.Nodes) != 3 {
		t.Errorf("nodes = %+v, expected nodes 2 to 4", description.Nodes)
	}
	runner.checkCommand("tenant create payments", "", 0, "")
}

func TestLocalClusterRestartsDuringARefill(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	ctx, options := runner.newContext(), localcluster.Options{Directory: t.TempDir(), GroupCount: 1}
	cluster, err := localcluster.Start(ctx, options)
	runner.requireNoError(err)
	defer func() { _ = cluster.Stop() }()
	clusterFlag := " --cluster-file " + options.Directory
	runner.checkCommand("tenant create payments"+clusterFlag, "", 0, "")
	runner.checkCommand("append payments"+clusterFlag, "first record\n", 0, "")
	// The replacement stays a learner, so the removed node stays a voter.
	addedID, err := cluster.AddNode(ctx, "c")
	runner.requireNoError(err)
	runner.requireNoError(cluster.WaitUntilReady(ctx))
	runner.requireNoError(cluster.Kill(3))
	runner.requireNoError(cluster.Kill(addedID))
	runner.checkNodeCommand("node remove 3"+clusterFlag, 0, "")
	runner.requireNoError(cluster.Stop())

	restarted, err := localcluster.Start(ctx, options)
	runner.requireNoError(err)
	defer func() { _ = restarted.Stop() }()
	runner.checkCommand("read payments"+clusterFlag, "", 0, "first record")
}

func TestLocalClusterRestartsAfterADataDirectoryWasDeleted(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	ctx, options := runner.newContext(), localcluster.Options{Directory: t.TempDir(), GroupCount: 1}
	clusterFlag := " --cluster-file " + options.Directory
	cluster, err := localcluster.Start(ctx, options)
	runner.requireNoError(err)
	defer func() { _ = cluster.Stop() }()
	runner.checkCommand("tenant create payments"+clusterFlag, "", 0, "")
	runner.checkCommand("append payments"+clusterFlag, "first record\n", 0, "")
	runner.requireNoError(cluster.Stop())
	runner.requireNoError(os.RemoveAll(filepath.Join(options.Directory, "node-1")))

	restarted, err := localcluster.Start(ctx, options)
	runner.requireNoError(err)
	defer func() { _ = restarted.Stop() }()
	runner.checkCommand("read payments"+clusterFlag, "", 0, "first record")
}
