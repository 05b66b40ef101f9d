package logstore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	patchFileHeader = "FLPA\x01\x00\x00\x00"
	patchNameFormat = "%d-%d.patch"
)

// appendID identifies an append on every replica: log IDs are never reused, and committed appends
// never change. A patch file therefore stays valid wherever compaction moves the damaged copy.
type appendID struct{ logID, firstOffset uint64 }

func (id appendID) getPatchName() string {
	return fmt.Sprintf(patchNameFormat, id.logID, id.firstOffset)
}

func parsePatchName(name string) (id appendID, isPatch bool) {
	_, err := fmt.Sscanf(name, patchNameFormat, &id.logID, &id.firstOffset)
	return id, err == nil && id.getPatchName() == name
}

// readPatch returns the verified content of the patch file of damage, or nil if the file is missing,
// unreadable or damaged. It runs in a job.
func (d storeDirectory) readPatch(damage Damage) []byte {
	content, err := vfs.ReadFile(d.fs, d.getPath(damage.getID().getPatchName()))
	stored, hasHeader := bytes.CutPrefix(content, []byte(patchFileHeader))
	if err != nil || !hasHeader || verifyAppends(stored, damage.Start, damage.End) != nil {
		return nil
	}
	return stored
}

// writePatch durably stores the patch file of damage. It runs in a job.
func (d storeDirectory) writePatch(damage Damage, stored []byte) error {
	path := d.getPath(damage.getID().getPatchName())
	return wrapWriteError(vfs.WriteFileAtomically(d.fs, path, append([]byte(patchFileHeader), stored...)), "store patch file %q", path)
}

// restoreAppend verifies stored, the bytes that the index holds for the append from start to end, and
// overwrites them with the append's patch if they fail. Without a patch, it appends to damages. It runs in a job.
func (d storeDirectory) restoreAppend(damages []Damage, logID uint64, start, end Boundary, stored []byte) []Damage {
	if verifyAppends(stored, start, end) == nil {
		return damages
	}
	damage := Damage{LogID: logID, Start: start, End: end}
	if copy(stored, d.readPatch(damage)) > 0 {
		return damages
	}
	return append(damages, damage)
}

// restoreRead applies patches to the data of a read that fails verification. The read then ends
// before its first append without a patch, and fails if that leaves nothing. It runs in a job.
func (d storeDirectory) restoreRead(request *readRequest) error {
	files := fileCache{directory: d}
	defer files.closeFiles()
	entries := cursor{files: &files, incarnation: request.log.incarnation, tables: request.tables, log: &request.snapshot}
	plan, current := &request.plan, &entries.entry
	found, err := entries.seekOffset(plan.start.Offset)
	for ; found && err == nil; found, err = entries.advance() {
		stored := request.data[current.start.Byte-plan.start.Byte:][:current.getSizeBytes()]
		request.damages = d.restoreAppend(request.damages, request.log.id, current.start, current.end, stored)
		if current.end.Offset >= plan.end.Offset {
			break
		}
	}
	switch {
	case err != nil:
		return err
	case !found:
		return fmt.Errorf("%w: the index ends below offset %d", vfs.ErrCorrupt, plan.end.Offset)
	case len(request.damages) == 0:
		return nil
	}
	first := request.damages[0]
	if request.data = request.data[:first.Start.Byte-plan.start.Byte]; len(request.data) == 0 {
		return fmt.Errorf("offsets %d to %d: %w", first.Start.Offset, first.End.Offset-1, ErrDamaged)
	}
	return nil
}

// isRetained reports whether the append has been neither trimmed nor dropped.
func (s *Store) isRetained(id appendID) bool {
	log := s.logsByID.Get(id.logID)
	return log != nil && id.firstOffset >= log.startOffset
}

// removeObsoletePatches deletes the patch files of the appends that are no longer retained.
func (s *Store) removeObsoletePatches() {
	s.repairs.patches = slices.DeleteFunc(s.repairs.patches, func(id appendID) bool {
		if s.isRetained(id) {
			return false
		}
		s.removeFile(id.getPatchName())
		s.removeFile(id.getPatchName() + vfs.TemporarySuffix) // A failed writePatch can leave it.
		return true
	})
}
