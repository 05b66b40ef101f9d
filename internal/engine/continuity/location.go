package continuity

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// Location says where a data directory's mark is. The directory stores it, so that a copy notices that the original
// may still have a mark.
type Location struct {
	MachineID string // Empty if the machine has none.
	Path      string // Of the mark's file.
	// IsMoved is set while an earlier mark may exist elsewhere, and some voter has not answered this copy. The original
	// could start beside that voter.
	IsMoved bool
}

// Encode returns the bytes that File.FindLocation reads.
func (l Location) Encode() []byte {
	encoded := codec.AppendBytes(codec.AppendBytes(nil, []byte(l.MachineID)), []byte(l.Path))
	if l.IsMoved {
		return append(encoded, 1)
	}
	return append(encoded, 0)
}

// ReadMachineID returns the ID of this installation of the operating system, or "".
func ReadMachineID() string {
	machineID, _ := os.ReadFile("/etc/machine-id")
	return strings.TrimSpace(string(machineID))
}

// FindLocation returns the location of f. stored is the data directory's encoded Location, or nil.
// If that names another mark of the node on this machine, FindLocation deletes it, unless a process uses it.
func (f *File) FindLocation(machineID string, stored []byte) Location {
	location := Location{MachineID: machineID, Path: f.file.Name()}
	if stored == nil {
		return location
	}
	reader := codec.NewReader(stored)
	previous := Location{MachineID: string(reader.ReadBytes()), Path: string(reader.ReadBytes()), IsMoved: reader.ReadUvarint() != 0}
	isOnlyMark := previous.MachineID == machineID && f.deleteOtherMark(filepath.Dir(previous.Path)) == nil
	location.IsMoved = previous.IsMoved || !isOnlyMark
	return location
}

// deleteOtherMark returns nil once directory has no mark of this node other than f.
func (f *File) deleteOtherMark(directory string) error {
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
	if err := lockFile(other); err != nil {
		return err
	}
	return os.Remove(other.Name())
}
