package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestLocalClusterLeavesARestoredDiskBesideALostOneToTheOperator(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	ctx, options := runner.newContext(), localcluster.Options{Directory: t.TempDir(), GroupCount: 1}
	runCluster := func() (unconfirmedIDs []uint32) {
		cluster, err := localcluster.Start(ctx, options)
		runner.requireNoError(err)
		runner.requireNoError(cluster.Stop())
		return cluster.GetUnconfirmedNodeIDs()
	}
	runCluster()
	restored, backup := filepath.Join(options.Directory, "node-2"), filepath.Join(options.Directory, "backup")
	// No witness refutes this copy, and the launcher cannot tell it from an older one.
	runner.requireNoError(exec.CommandContext(ctx, "cp", "-R", restored, backup).Run())
	for _, path := range []string{restored, filepath.Join(options.Directory, "node-3")} {
		runner.requireNoError(os.RemoveAll(path))
	}
	runner.requireNoError(os.Rename(backup, restored))
	for range 2 { // The first start must not make the copy count as unchanged.
		if actual := runCluster(); !slices.Equal(actual, []uint32{2}) {
			t.Fatalf("unconfirmed nodes = %v, expected node 2", actual)
		}
	}
}
