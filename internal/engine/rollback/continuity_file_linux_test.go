package rollback

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
)

func TestOnlyPermanentAddressesOfDevicesAreRead(t *testing.T) {
	files, directory := fstest.MapFS{}, t.TempDir()
	for name, attributes := range map[string]map[string]string{
		"bonded":    {"device": "", "addr_assign_type": "3", "address": "00:01", "bonding_slave/perm_hwaddr": "00:02"},
		"permanent": {"device": "", "addr_assign_type": "0", "address": "00:03"},
		"random":    {"device": "", "addr_assign_type": "1", "address": "00:04"},
		"virtual":   {"addr_assign_type": "0", "address": "00:05"},
		"zero":      {"device": "", "addr_assign_type": "0", "address": "00:00"},
	} {
		for attribute, value := range attributes {
			files[name+"/"+attribute] = &fstest.MapFile{Data: []byte(value + "\n")}
		}
	}
	disktest.Check(os.CopyFS(directory, files))
	if actual, expected := readPermanentAddresses(directory), []string{"00:02", "00:03"}; !slices.Equal(actual, expected) {
		t.Errorf("addresses = %v, expected %v", actual, expected)
	}
}

func TestDeletedDirectoryKeepsItsMountID(t *testing.T) {
	directory := t.TempDir()
	if actual, expected := findMountID(filepath.Join(directory, "deleted", "node-1")), findMountID(directory); actual != expected {
		t.Errorf("mount ID = %q, expected %q", actual, expected)
	}
	if actual := findMountID("/proc"); actual == findMountID(directory) {
		t.Errorf("mount ID of /proc = %q, expected another than that of %s", actual, directory)
	}
}
