package recovery

import (
	"bytes"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// verifyPrefix passes done whether the stored log has the append committed, and thus the same appends before it. The
// survivor's last appends can be from a deposed leader, and a committed copy of the log then has others.
// If the copy has no append to compare, committed is nil, and the log must have the boundary start, below which the copy has none.
func verifyPrefix(logs *logstore.Store, logID uint64, committed *record.Append, start logstore.Boundary, done func(isPrefix bool, err error)) {
	if committed == nil {
		logs.FindBoundary(logID, logstore.BoundaryLimit{Offset: start.Offset}, func(stored logstore.Boundary, err error) {
			done(stored == start, err)
		})
		return
	}
	if committed.FirstOffset < logs.GetStartOffset(logID) || committed.GetEndOffset() > logs.GetEndOffset(logID) {
		done(false, nil)
		return
	}
	readAppend(logs, logID, committed.FirstOffset, func(stored *record.Append, err error) {
		done(stored != nil && isSameAppend(stored, committed), err)
	})
}

// readAppend passes done the stored append with the record at offset, or nil.
func readAppend(logs *logstore.Store, logID, offset uint64, done func(*record.Append, error)) {
	logs.Read(logID, offset, offset+1, readBytes, readWeight, func(data []byte, err error) {
		var appends []record.Append
		if err == nil {
			appends, err = record.SplitVerified(data)
		}
		if len(appends) == 0 {
			done(nil, err)
		} else {
			done(&appends[0], err)
		}
	})
}

func isSameAppend(a, b *record.Append) bool {
	return a.FirstOffset == b.FirstOffset && a.FirstByte == b.FirstByte && a.CommitTime == b.CommitTime && a.Digest == b.Digest &&
		bytes.Equal(a.Key, b.Key)
}

// clearLog frees the records and keys of log, which a committed copy must then replace.
func clearLog(indexes *groupstate.Indexes, logID uint64, log *groupstate.Log) {
	start := log.GetLocalStart()
	indexes.DropLog(logID)
	indexes.Logs.SkipTo(logID, start)
	log.EndOffset, log.EndByte = start.Offset, start.Byte
}
