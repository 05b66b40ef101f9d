package recovery

import (
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// The suffix of a log is its appends that neither the survivor knows to be committed, nor the archive has. A recovery keeps
// it, because it can have been acknowledged, unless the archive contradicts it.

// checkSuffix calls replace if the suffix is older than completeTime, below which an archive that ends at archivedOffset has
// every committed append. The archive's horizons and fences can have passed such a suffix. Otherwise it sets suffixKeys, and calls keep.
func (l *logSalvage) checkSuffix(archivedOffset uint64, completeTime int64, replace, keep func()) {
	l.suffixKeys = map[keyindex.Hash]bool{}
	l.readSuffix(max(archivedOffset, l.getCommittedOffset()), completeTime, replace, keep)
}

func (l *logSalvage) readSuffix(offset uint64, completeTime int64, replace, keep func()) {
	if offset >= l.log.EndOffset {
		keep()
		return
	}
	l.Indexes.Logs.Read(l.id, offset, l.log.EndOffset, readBytes, readWeight, func(data []byte, err error) {
		var appends []record.Append
		if err == nil {
			appends, err = record.SplitVerified(data)
		}
		switch {
		case err != nil:
			l.done(err)
		case appends[0].CommitTime < completeTime:
			replace()
		default:
			for index := range appends {
				l.suffixKeys[l.log.MakeKey(l.Indexes.Hasher, appends[index].Key).Hash] = true
			}
			l.readSuffix(appends[len(appends)-1].GetEndOffset(), completeTime, replace, keep)
		}
	})
}

// importKeyPage omits the fences that would hide a key of the suffix.
func (l *logSalvage) importKeyPage(page []byte) (err error) {
	if len(l.suffixKeys) > 0 && !keyindex.IsStreamsPage(page) {
		page, _, err = keyindex.FilterPage(page, func(hash keyindex.Hash, value keyindex.Value) bool { return !value.IsFence() || !l.suffixKeys[hash] })
	}
	if page == nil {
		return err
	}
	return l.Indexes.Keys.Import(l.id, page)
}
