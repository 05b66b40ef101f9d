package clusterkey

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// StateGetter returns the arguments of NewRing from a node's metadata. It must not block, and returns the same pointers while they are unchanged.
type StateGetter func() (*metadatapb.KeyStates, *metadatapb.TokenSuspension)

// Store has the current Ring of a node. It is safe for concurrent use, but one goroutine calls ReloadFile.
type Store struct {
	getStates StateGetter
	file      atomic.Pointer[File]
	fileError atomic.Pointer[error]
	ring      atomic.Pointer[Ring] // Cache of GetRing.
}

// NewStore returns a Store.
func NewStore(file *File, getStates StateGetter) *Store {
	s := &Store{getStates: getStates}
	s.file.Store(file)
	s.fileError.Store(new(error))
	s.ring.Store(s.newRing(file))
	return s
}

// NewFixedStore returns a Store with only key.
func NewFixedStore(key Key) *Store {
	return NewStore(NewFile(key), func() (*metadatapb.KeyStates, *metadatapb.TokenSuspension) { return nil, nil })
}

func (s *Store) newRing(file *File) *Ring {
	states, suspension := s.getStates()
	return NewRing(file, states, suspension)
}

// GetRing reflects each change of the metadata at once. It takes no lock.
func (s *Store) GetRing() *Ring {
	ring, file := s.ring.Load(), s.file.Load()
	if states, suspension := s.getStates(); ring.File != file || ring.states != states || ring.suspension != suspension {
		ring = NewRing(file, states, suspension)
		s.ring.Store(ring)
	}
	return ring
}

// ReloadFile uses the file at path from now on, unless it is invalid, of another cluster, or lacks the active key.
func (s *Store) ReloadFile(path string) (isChanged bool, _ error) {
	file, err := LoadFile(path)
	if err == nil {
		if err = s.checkReplacement(file); err != nil {
			err = fmt.Errorf("cluster key file %q: %w", path, err)
		}
	}
	if isChanged = err == nil && file.encode() != s.file.Load().encode(); isChanged {
		s.file.Store(file)
	}
	s.fileError.Store(&err)
	return isChanged, err
}

func (s *Store) checkReplacement(file *File) error {
	if file.keys[0].identity != s.file.Load().keys[0].identity {
		return errors.New("it belongs to another cluster: add a key with 'fairlog key add', not 'fairlog key create'")
	}
	return s.newRing(file).CheckUsable()
}

// GetFileError returns the error of the last ReloadFile.
func (s *Store) GetFileError() error { return *s.fileError.Load() }
