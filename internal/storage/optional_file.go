package storage

import (
	"bytes"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	lineageMagic      = "FLLN"
	markLocationMagic = "FLML"
)

// optionalFile is a small file that a directory may lack. Another package defines its content.
type optionalFile struct {
	name, magic string
	content     []byte // Durable; nil if the file does not exist.
	isSaving    bool
}

func (s *Store) loadOptionalFiles() error {
	s.lineage = optionalFile{name: lineageName, magic: lineageMagic}
	s.markLocation = optionalFile{name: markLocationName, magic: markLocationMagic}
	names, err := s.directory.fs.List(s.directory.path)
	for _, file := range []*optionalFile{&s.lineage, &s.markLocation} {
		if err == nil && slices.Contains(names, file.name) {
			err = s.directory.readFile(file.name, file.magic, func(reader *codec.Reader) { file.content = reader.ReadRaw(uint64(reader.Len())) })
		}
	}
	return err
}

// GetLineage returns the durable lineage of package identity, or nil if none was stored.
func (s *Store) GetLineage() []byte { return s.lineage.content }

// SaveLineage starts to store content if it is new. The caller repeats the call periodically, because
// it has no effect while the disk is full or another one is running.
func (s *Store) SaveLineage(content []byte) { s.saveOptionalFile(&s.lineage, content) }

// GetMarkLocation returns the durable rollback.MarkLocation, or nil if none was stored.
func (s *Store) GetMarkLocation() []byte { return s.markLocation.content }

// SaveMarkLocation is like SaveLineage.
func (s *Store) SaveMarkLocation(content []byte) { s.saveOptionalFile(&s.markLocation, content) }

func (s *Store) saveOptionalFile(file *optionalFile, content []byte) {
	if file.isSaving || s.isStopped || bytes.Equal(content, file.content) {
		return
	}
	file.isSaving = true
	var err error
	s.loop.Go(func() { err = s.directory.writeFile(file.name, file.magic, content) }, func() {
		if file.isSaving = false; err == nil {
			file.content = content
		} else if !vfs.IsNoSpace(err) {
			s.stopWithError(err)
		}
	})
}
