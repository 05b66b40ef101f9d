package archive

import (
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// A segment can be the only copy of its records. So it is overwritten only while the bucket has a verified backup of
// the new content, and the backup is deleted only after the segment has been verified.

const (
	// backupPrefix sorts before the name of every segment in a tenant's directory.
	backupPrefix = "0-backup-"
	// replacementAttemptCount bounds the uploads of a segment that the bucket does not return unchanged.
	replacementAttemptCount = 3
)

func getBackupName(segmentName string) string {
	directory, baseName := path.Split(segmentName)
	return directory + backupPrefix + baseName
}

func isBackup(baseName string) bool { return strings.HasPrefix(baseName, backupPrefix) }

// readObjectOrBackup calls read with name, and then with the name of its backup if name is a damaged segment.
func readObjectOrBackup(name string, read func(name string) error) error {
	err := read(name)
	if errors.Is(err, ErrCorrupt) && strings.HasPrefix(name, tenantsDirectory) && read(getBackupName(name)) == nil {
		return nil
	}
	return err
}

func (s segment) sumBlockSizes() (sizeBytes int) {
	for _, block := range slices.Concat(s.KeyBlocks, s.AppendBlocks) {
		sizeBytes += int(block.SizeBytes)
	}
	return sizeBytes
}

// readVerifiedBlocks returns all of a segment but its manifest and footer. A damaged download is ErrCorrupt.
func (a *Archive) readVerifiedBlocks(s segment) ([]byte, error) {
	blocks, sizeBytes := slices.Concat(s.KeyBlocks, s.AppendBlocks), s.sumBlockSizes()
	data := make([]byte, sizeBytes, sizeBytes+suffixBytes)
	if err := a.bucket.Get(a.root+s.ObjectName, 0, data); err != nil {
		return nil, err
	}
	var content []byte
	for _, block := range blocks {
		if block.Position+uint64(block.SizeBytes) > uint64(sizeBytes) {
			return nil, newCorruptError(s.ObjectName, "has a block at position %d, after a gap", block.Position)
		}
		var err error
		frame := data[block.Position:][:block.SizeBytes]
		if r, isRelocated := decodeRelocation(frame); isRelocated {
			if int(r.position) != len(data) {
				return nil, newCorruptError(s.ObjectName, "has a relocated frame at position %d, expected %d", r.position, len(data))
			}
			if frame, err = a.downloadRelocatedFrame(s.ObjectName, r); err != nil {
				return nil, err
			}
			data = append(data, frame...)
		}
		if content, err = getDecoder().DecodeAll(frame, content[:0]); err != nil {
			return nil, newCorruptError(s.ObjectName, "has an invalid block at position %d: %v", block.Position, err)
		}
	}
	return data, nil
}

// putSegmentCopy stores blocks and the manifest of s under name. The manifest of a backup has the name of its segment, so
// that a restore of format version 2 fails instead of taking the backup for the head.
func (a *Archive) putSegmentCopy(name string, s segment, blocks []byte) error {
	b, segmentName := Builder{data: blocks}, strings.Replace(name, backupPrefix, "", 1)
	object, err := b.endObject(&archivepb.Manifest{Name: segmentName, Parts: []*archivepb.Part{s.Part.Part}, Links: s.links, FirstSequence: s.firstSequence, Gap: s.gap})
	if err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		if err := a.putVerified(name, object); !errors.Is(err, ErrCorrupt) || attemptCount == replacementAttemptCount {
			return err
		}
	}
}

// replaceBlocks overwrites the blocks of s. After an error, FinishReplacements must follow.
func (a *Archive) replaceBlocks(s segment, blocks []byte) error {
	backupName := getBackupName(s.ObjectName)
	for _, name := range []string{backupName, s.ObjectName} {
		if err := a.putSegmentCopy(name, s, blocks); err != nil {
			return err
		}
	}
	return a.bucket.Delete(a.root + backupName)
}

// FinishReplacements repairs the segments that an interrupted redaction has left damaged, and deletes their backups.
func (c Chain) FinishReplacements() error {
	a, directory := c.Archive, getTenantDirectory(c.TenantID)
	for after := ""; ; {
		names, err := a.bucket.List(a.root+directory, after, 1)
		if len(names) == 0 || !isBackup(names[0]) {
			return err
		}
		after = names[0]
		if err := a.repairSegment(directory + strings.TrimPrefix(after, backupPrefix)); err != nil {
			return err
		}
		if err := a.bucket.Delete(a.root + directory + after); err != nil {
			return err
		}
	}
}

// repairSegment overwrites a segment by its backup, unless the segment is intact or has been deleted.
func (a *Archive) repairSegment(name string) error {
	switch _, _, err := a.loadVerifiedSegment(name); {
	case errors.Is(err, objectstore.ErrNotFound):
		return nil
	case !errors.Is(err, ErrCorrupt):
		return err
	}
	backup, blocks, err := a.loadVerifiedSegment(getBackupName(name))
	if err != nil {
		return err
	}
	return a.putSegmentCopy(name, backup, blocks)
}

// loadVerifiedSegment reads the object with name itself: neither a cached manifest nor a backup.
func (a *Archive) loadVerifiedSegment(name string) (s segment, blocks []byte, err error) {
	manifest, err := a.readSegmentManifest(name)
	if err != nil {
		return segment{}, nil, err
	}
	s = newSegment(name, manifest)
	blocks, err = a.readVerifiedBlocks(s)
	return s, blocks, err
}
