package cgroup

import (
	"math"
	"os"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
)

func TestLowestLimitOfTheGroupAndItsAncestorsApplies(t *testing.T) {
	for name, test := range map[string]struct {
		filesystem string
		files      map[string]string
		expected   Limits
	}{
		"version 2": {"cgroup2", map[string]string{
			"pod/node/memory.high": "max\n", "pod/memory.high": "536870912\n", "memory.high": "1073741824\n", "other/memory.high": "1\n",
			"pod/node/cpu.max": "50000 100000\n", "pod/cpu.max": "400000 100000\n",
		}, Limits{512 << 20, 0.5}},
		"version 2 without limits": {"cgroup2", map[string]string{"pod/node/cpu.max": "max 100000\n"}, Limits{math.MaxUint64, math.Inf(1)}},
		"version 1": {"cgroup", map[string]string{
			"pod/node/cpu.cfs_quota_us": "-1\n", "pod/node/cpu.cfs_period_us": "100000\n", "cpu.cfs_quota_us": "150000\n", "cpu.cfs_period_us": "100000\n",
		}, Limits{math.MaxUint64, 1.5}},
	} {
		directory, files := t.TempDir(), fstest.MapFS{}
		for path, content := range test.files {
			files[path] = &fstest.MapFile{Data: []byte(content)}
		}
		if err := os.CopyFS(directory, files); err != nil {
			t.Fatal(err)
		}
		groups := []procfs.Cgroup{{Path: "/host/pod/node"}, {HierarchyID: 1, Controllers: []string{"cpu", "cpuacct"}, Path: "/host/pod/node"}}
		mount := &procfs.MountInfo{Root: "/host", MountPoint: directory, FSType: test.filesystem, SuperOptions: map[string]string{"cpu": ""}}
		if actual := readLimits(groups, []*procfs.MountInfo{mount}); actual != test.expected {
			t.Errorf("%s: limits = %+v, expected %+v", name, actual, test.expected)
		}
	}
}
