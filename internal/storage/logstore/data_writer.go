package logstore

import (
	"fmt"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// dataWriter writes a data file, and then the table that indexes it. Its methods run in jobs.
type dataWriter struct {
	dataFileNumber uint64
	data           *fileWriter
	index          *tableWriter // Its inputs have the entries.
	unwritten      []byte       // Bytes that have entries, and are not in data yet.
	isDataSynced   bool
}

func (s *Store) newDataWriter() dataWriter {
	s.counters.dataFileNumber++
	return dataWriter{
		dataFileNumber: s.counters.dataFileNumber,
		data:           newFileWriter(s.directory, getDataFileName(s.counters.dataFileNumber), dataFileHeader),
		index:          s.newTableWriter(nil, nil),
	}
}

// locateAppend returns the location of an append of sizeBytes that follows the next skippedBytes of the file.
// It fails if an index entry cannot encode that location.
func (w *dataWriter) locateAppend(skippedBytes, sizeBytes int) (wal.Location, error) {
	fileOffset := w.data.getSize() + uint64(skippedBytes)
	if w.dataFileNumber > maxDataFileNumber || sizeBytes > maxAppendBytes || fileOffset+uint64(sizeBytes) > maxDataFileBytes {
		return wal.Location{}, fmt.Errorf("an append of %d bytes at offset %d of data file %d exceeds the limits of %d bytes, file size %d and file number %d",
			sizeBytes, fileOffset, w.dataFileNumber, maxAppendBytes, maxDataFileBytes, uint64(maxDataFileNumber))
	}
	return wal.Location{Position: makeDataPosition(w.dataFileNumber, fileOffset), Length: uint32(sizeBytes)}, nil
}

// addEntry adds an append to entries. Its bytes follow the next skippedBytes of the file.
func (w *dataWriter) addEntry(entries *blockList, start, end Boundary, skippedBytes int) error {
	piece, err := w.locateAppend(skippedBytes, int(end.Byte-start.Byte))
	if err == nil {
		entries.addEntry(&entry{start, end, []wal.Location{piece}})
	}
	return err
}

// moveUnwritten moves bytes from unwritten to the file, and returns the size of the write that this took, if
// any. writeBytes is the size of a write: a multiple of vfs.BlockBytes, up to stepBytes.
func (w *dataWriter) moveUnwritten(writeBytes int) (writtenBytes int, err error) {
	writeBytes = max(writeBytes, vfs.AlignUp(len(w.data.pending)))
	sizeBytes := min(len(w.unwritten), writeBytes-len(w.data.pending))
	w.data.pending = append(w.data.pending, w.unwritten[:sizeBytes]...)
	if w.unwritten = w.unwritten[sizeBytes:]; len(w.data.pending) < writeBytes {
		return 0, nil
	}
	return writeBytes, w.data.writeStep()
}

// finishStep continues to write the end of the data file and the index file. It returns true once both are synced.
func (w *dataWriter) finishStep() (isDone bool, err error) {
	if w.isDataSynced {
		return w.index.runStep()
	}
	w.isDataSynced, err = w.data.finishStep()
	w.index.output.dataFiles = []dataFile{{w.dataFileNumber, w.data.writtenBytes}}
	return false, err
}

func (w *dataWriter) closeFiles() {
	w.data.closeFile()
	w.index.closeFiles()
}
