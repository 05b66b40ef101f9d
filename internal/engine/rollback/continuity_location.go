package rollback

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// Machine identifies a machine. Clones of an image share its ID, and containers can lack one.
type Machine struct {
	ID           string // Of the installation of the operating system. Empty if it has none.
	KernelBootID uint64
	// HardwareAddresses are the permanent addresses of the network devices. A container with its own network has none.
	HardwareAddresses []string
}

// ReadMachine describes the machine of this process.
func (f *MarkFile) ReadMachine() Machine {
	return Machine{ID: readTrimmedFile("/etc/machine-id"), KernelBootID: f.kernelBootID, HardwareAddresses: listHardwareAddresses()}
}

// readTrimmedFile returns "" if path cannot be read.
func readTrimmedFile(path string) string {
	content, _ := os.ReadFile(path)
	return strings.TrimSpace(string(content))
}

// hasHardwareOf requires every address of previous, because a secondary device can move together with a volume.
func (m Machine) hasHardwareOf(previous Machine) bool {
	isMissing := func(address string) bool { return !slices.Contains(m.HardwareAddresses, address) }
	return len(previous.HardwareAddresses) > 0 && !slices.ContainsFunc(previous.HardwareAddresses, isMissing)
}

// MarkLocation says where a data directory's mark is. The directory stores it, so that a copy notices that the original
// may still have a mark.
type MarkLocation struct {
	Machine Machine
	Path    string // Of the mark's file.
	MountID string // Distinguishes equal paths in the containers of one kernel.
	// IsMoved is set while an earlier mark may exist elsewhere, and some voter has not answered this copy. The original
	// could start beside that voter.
	IsMoved bool
}

// Encode returns the bytes that MarkFile.FindLocation reads.
func (l MarkLocation) Encode() []byte {
	encoded := codec.AppendBytes(codec.AppendBytes(nil, []byte(l.Machine.ID)), []byte(l.Path))
	encoded = codec.AppendUvarints(encoded, codec.EncodeBool(l.IsMoved), l.Machine.KernelBootID)
	encoded = codec.AppendBytes(encoded, []byte(l.MountID))
	return codec.AppendBytes(encoded, []byte(strings.Join(l.Machine.HardwareAddresses, " ")))
}

func decodeLocation(encoded []byte) (l MarkLocation) {
	reader := codec.NewReader(encoded)
	l.Machine.ID, l.Path = string(reader.ReadBytes()), string(reader.ReadBytes())
	l.IsMoved, l.Machine.KernelBootID = reader.ReadUvarint() != 0, reader.ReadUvarint()
	l.MountID, l.Machine.HardwareAddresses = string(reader.ReadBytes()), strings.Fields(string(reader.ReadBytes()))
	return l
}

// DetectMove returns l with IsMoved set, unless the mark that stored names is proven to be that of l or to be gone.
// stored is the data directory's encoded MarkLocation, or nil. deleteMark is called for a mark of the running kernel,
// and reports whether only that of l remains.
func (l MarkLocation) DetectMove(stored []byte, deleteMark func(previous MarkLocation) bool) MarkLocation {
	if stored == nil {
		return l
	}
	switch previous := decodeLocation(stored); {
	case previous.Machine.ID != l.Machine.ID:
		l.IsMoved = true
	case previous.Machine.KernelBootID != l.Machine.KernelBootID:
		l.IsMoved = !l.Machine.hasHardwareOf(previous.Machine) || previous.IsMoved
	default:
		l.IsMoved = !deleteMark(previous) || previous.IsMoved
	}
	return l
}

// FindLocation returns the location of f. stored is the data directory's encoded MarkLocation, or nil.
// If that names another mark of the node on this machine, FindLocation deletes it, unless a process uses it.
func (f *MarkFile) FindLocation(machine Machine, stored []byte) MarkLocation {
	location := MarkLocation{Machine: machine, Path: f.file.Name(), MountID: findMountID(filepath.Dir(f.file.Name()))}
	return location.DetectMove(stored, func(previous MarkLocation) bool {
		directory := filepath.Dir(previous.Path)
		return findMountID(directory) == previous.MountID && f.deleteOtherMark(directory) == nil
	})
}

// deleteOtherMark returns nil once directory has no mark of this node other than f.
func (f *MarkFile) deleteOtherMark(directory string) error {
	other, err := os.Open(filepath.Join(directory, filepath.Base(f.file.Name())))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = other.Close() }()
	otherInfo, otherErr := other.Stat()
	ownInfo, ownErr := f.file.Stat()
	if err := errors.Join(otherErr, ownErr); err != nil || os.SameFile(otherInfo, ownInfo) {
		return err
	}
	return deleteUnusedMark(other)
}

func deleteUnusedMark(mark *os.File) error {
	if err := lockFile(mark); err != nil {
		return err
	}
	return os.Remove(mark.Name())
}

// DeleteMarks deletes each mark in directory. It fails at one that a process uses.
func DeleteMarks(directory string) (markCount int, _ error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return 0, err
	}
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !markNamePattern.MatchString(entry.Name()) {
			continue
		}
		mark, err := os.Open(filepath.Join(directory, entry.Name()))
		if err != nil {
			return markCount, err
		}
		if err := errors.Join(deleteUnusedMark(mark), mark.Close()); err != nil {
			return markCount, fmt.Errorf("delete continuity mark %q: %w", mark.Name(), err)
		}
		markCount++
	}
	return markCount, nil
}

var markNamePattern = regexp.MustCompile(`^mark-[0-9a-f]{16}-[0-9]+$`)
