package recovery

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// The stores cannot truncate a log. So a truncation copies the committed records and their keys to a backup, clears the
// log, and copies them back. Every checkpoint in between has each of them in one of the two, and lists the backup as copied.

// backupIDBit turns a log's ID into that of its backup. The metadata allocates no ID with it.
const backupIDBit = 1 << 62

// getCommittedOffset returns the offset below which the stored records of logID are known to be committed.
func (c *TargetCopy) getCommittedOffset(logID uint64) uint64 {
	return max(c.CommittedOffsets[logID], c.Indexes.Logs.GetStartOffset(logID)) // A trim passes only committed appends.
}

// FinishTruncations completes those that an error or a crash has interrupted. It must precede every other use of the logs.
func (c *TargetCopy) FinishTruncations(done func(error)) {
	copiedIDs := c.Copies.ListCopiedLogs()
	index := slices.IndexFunc(copiedIDs, func(id uint64) bool { return id&backupIDBit != 0 && c.State.Logs[id&^backupIDBit] != nil })
	if index < 0 {
		done(nil)
		return
	}
	logID := copiedIDs[index] &^ backupIDBit
	c.truncateLog(logID, func(err error) {
		if err != nil {
			done(fmt.Errorf("remove the uncommitted appends of log %d: %w", logID, err))
		} else {
			c.FinishTruncations(done)
		}
	})
}

// truncateLog removes the appends of logID that are not known to be committed, and their keys.
func (c *TargetCopy) truncateLog(logID uint64, done func(error)) {
	log, backupID, committedOffset := c.State.Logs[logID], logID|backupIDBit, c.getCommittedOffset(logID)
	if isCleared := log.EndOffset <= committedOffset; !isCleared {
		c.copyRecords(backupID, logID, committedOffset, done, func() {
			clearLog(c.Indexes, logID, log)
			c.truncateLog(logID, done)
		})
		return
	}
	c.copyRecords(logID, backupID, math.MaxUint64, done, func() {
		c.Indexes.DropLog(backupID)
		c.Copies.UnlistCopiedLog(backupID)
		c.CommittedOffsets[logID] = max(c.CommittedOffsets[logID], c.Indexes.Logs.GetEndOffset(logID))
		done(nil)
	})
}

// copyRecords ends at a damaged append, which the target then supplies. After any other error it gives the next attempt
// the disk space of the copied records, and calls fail instead of next.
func (c *TargetCopy) copyRecords(logID, sourceLogID, endOffset uint64, fail func(error), next func()) {
	c.Copies.ExtendLogLocally(logID, c.Copies.Store, sourceLogID, endOffset, func(err error) {
		if err == nil || errors.Is(err, logstore.ErrDamaged) {
			next()
			return
		}
		c.Indexes.Logs.Trim(sourceLogID, c.Indexes.Logs.GetEndOffset(logID))
		fail(err)
	})
}
