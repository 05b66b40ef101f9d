package archiver

// An object holds at least one whole append, which can exceed the memory that its upload has. The upload then reserves
// the rest, once, from a budget of all shards. See journal/bugs/archive-uploads-exceed-memory-limit.md.

// copyLargeAppend continues p with its next append, of sizeBytes, or else ends the object before it.
// Keys alone do not end the object, because each later one can start with new keys too.
func (p *part) copyLargeAppend(sizeBytes int) {
	u := p.upload
	objectBytes := u.contentBytes + sizeBytes
	hasAppends := p.progress.End.Offset > max(p.from.End.Offset, p.log.Start.Offset)
	switch {
	case hasAppends && sizeBytes > u.getFreeBytes(), u.large.reservedBytes > 0 && sizeBytes > len(u.large.buffer):
		u.large.endsObject = true
		p.finish(nil)
	case u.large.reservedBytes > 0:
		p.readAppends(u.large.buffer[:sizeBytes])
	default:
		bufferBytes := sizeBytes + sizeBytes/16 // The appends of an import differ a little.
		reservedBytes := bufferBytes
		if objectBytes > u.reservedBytes {
			reservedBytes += objectBytes
		}
		u.large.isCounted, u.uploads.largeCount = true, u.uploads.largeCount+1
		u.uploads.pausedCount++
		u.largeAppendBudget.Reserve(u.config.Loop, reservedBytes, func() {
			u.uploads.pausedCount--
			u.large.reservedBytes = reservedBytes
			u.config.Loop.Go(func() {
				u.builder.Grow(objectBytes)
				u.large.buffer = make([]byte, bufferBytes)
			}, func() { p.copyLargeAppend(sizeBytes) })
		})
		u.startUploads()
	}
}

// releaseReadBuffer leaves the upload only the memory of its object, so that the next is built during the slow part of this one.
func (u *upload) releaseReadBuffer() {
	u.largeAppendBudget.Release(len(u.large.buffer))
	u.large.buffer, u.large.reservedBytes = nil, u.large.reservedBytes-len(u.large.buffer)
}

// largeAppends is an upload's state for them.
type largeAppends struct {
	reservedBytes int  // Of Service.largeAppendBudget.
	isCounted     bool // In uploadQueue.largeCount.
	buffer        []byte
	endsObject    bool // The next append does not fit.
}
