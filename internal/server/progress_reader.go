package server

import (
	"time"

	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// progressPieceBytes is the size of a message's part whose arrival counts as progress.
const progressPieceBytes = 4 << 10

// progressReader has a gRPC stream send an empty AppendResultBatch in each progressInterval in which an incomplete
// message has progressed. Its client could not otherwise tell a slow uplink from a lost request.
type progressReader struct {
	messageSource
	stream         *appendStream
	remainingBytes int           // Of the message.
	reportTime     time.Duration // Of the last report, or of the message's header.
}

func (r *progressReader) readSize(maxBytes int) (sizeBytes int, err error) {
	sizeBytes, err = r.messageSource.readSize(maxBytes)
	r.remainingBytes, r.reportTime = sizeBytes, tenantlimit.ReadClock()
	return sizeBytes, err
}

func (r *progressReader) appendBytes(buffer []byte, byteCount int) (_ []byte, err error) {
	for byteCount > 0 {
		readBytes := min(byteCount, progressPieceBytes)
		if buffer, err = r.messageSource.appendBytes(buffer, readBytes); err != nil {
			break
		}
		byteCount, r.remainingBytes = byteCount-readBytes, r.remainingBytes-readBytes
		if now := tenantlimit.ReadClock(); r.remainingBytes > 0 && now-r.reportTime >= progressInterval {
			r.reportTime = now
			r.stream.isProgressDue.Store(true)
			signalWakeup(r.stream.sendWakeup)
		}
	}
	return buffer, err
}
