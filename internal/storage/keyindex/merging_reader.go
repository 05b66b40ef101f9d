package keyindex

import (
	"math"
	"slices"
)

// mergingReader merges the current sections of several runReaders.
type mergingReader struct {
	readers []*runReader // Oldest run first. Exhausted readers are removed.
	heads   []entry      // The next entry of each reader.
}

// addReader adds a positioned reader, whose run must be newer than those of the earlier ones.
func (m *mergingReader) addReader(reader *runReader) error {
	m.readers, m.heads = append(m.readers, reader), append(m.heads, entry{})
	return m.advanceReader(len(m.readers) - 1)
}

func (m *mergingReader) advanceReader(index int) error {
	found, err := m.readers[index].readEntry(&m.heads[index])
	if !found {
		m.readers, m.heads = slices.Delete(m.readers, index, index+1), slices.Delete(m.heads, index, index+1)
	}
	return err
}

// readEntry stores the next hash and its winning value in destination. It returns false at the end.
func (m *mergingReader) readEntry(destination *entry) (bool, error) {
	if len(m.heads) == 0 {
		return false, nil
	}
	lowest := uint64(math.MaxUint64)
	for index := range m.heads {
		lowest = min(lowest, m.heads[index].hash[0])
	}
	selected, matchCount := 0, 0
	for index := range m.heads {
		if m.heads[index].hash[0] == lowest {
			selected, matchCount = index, matchCount+1
		}
	}
	if matchCount > 1 {
		return true, m.resolveTie(destination)
	}
	*destination = m.heads[selected]
	return true, m.advanceReader(selected)
}

// resolveTie is the general case of readEntry, for heads that agree in the first half of the hash.
func (m *mergingReader) resolveTie(destination *entry) error {
	*destination = m.heads[0]
	for _, head := range m.heads[1:] {
		order := compareHashes(head.hash, destination.hash)
		if order < 0 || order == 0 && head.value.CommitTime > destination.value.CommitTime {
			*destination = head
		}
	}
	for index := len(m.heads) - 1; index >= 0; index-- {
		if m.heads[index].hash == destination.hash {
			if err := m.advanceReader(index); err != nil {
				return err
			}
		}
	}
	return nil
}
