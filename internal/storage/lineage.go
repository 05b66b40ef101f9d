package storage

import (
	"bytes"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const lineageMagic = "FLLN"

// lineageFile holds bytes that package identity defines.
type lineageFile struct {
	content  []byte // Durable; nil if the file does not exist.
	isSaving bool
}

func (s *Store) loadLineage() error {
	names, err := s.directory.fs.List(s.directory.path)
	if err != nil || !slices.Contains(names, lineageName) {
		return err
	}
	return s.directory.readFile(lineageName, lineageMagic, func(reader *codec.Reader) {
		s.lineage.content = reader.ReadRaw(uint64(reader.Len()))
	})
}

// GetLineage returns the durable lineage, or nil if none was stored.
func (s *Store) GetLineage() []byte { return s.lineage.content }

// SaveLineage starts to store content if it is new. The caller repeats the call periodically, because
// it has no effect while the disk is full or another one is running.
func (s *Store) SaveLineage(content []byte) {
	if s.lineage.isSaving || s.isStopped || bytes.Equal(content, s.lineage.content) {
		return
	}
	s.lineage.isSaving = true
	var err error
	s.loop.Go(func() { err = s.directory.writeFile(lineageName, lineageMagic, content) }, func() {
		if s.lineage.isSaving = false; err == nil {
			s.lineage.content = content
		} else if !vfs.IsNoSpace(err) {
			s.stopWithError(err)
		}
	})
}
