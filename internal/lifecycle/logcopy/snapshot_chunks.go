package logcopy

import (
	"cmp"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// fetchChunkCount is the number of staged chunks in one request.
const fetchChunkCount = 8

// copyChunks copies the chunks of the snapshot's unpublished uploads, which an entry after the
// snapshot can publish, and then installs the snapshot. They come last, because they pin this node's WAL.
func (s *incomingSnapshot) copyChunks(chunks []*groupstate.Chunk) {
	g := s.group
	if len(chunks) == 0 {
		g.member.RequestSnapshotCheckpoint(s.install)
		return
	}
	requested, sizeBytes := chunks[:min(len(chunks), fetchChunkCount)], 0
	request := &peerpb.Request{Method: peerpb.Request_FETCH_CHUNKS, GroupId: g.id, ReplicaId: s.sourceID, BootId: s.bootID}
	for _, chunk := range requested {
		request.Data, sizeBytes = chunk.Encode(request.Data), sizeBytes+int(chunk.Length)
	}
	g.Caller.Call(metadata.GetNodeID(s.sourceID), request, fetchTimeout, func(response *peerpb.Response) {
		if !s.canContinue() || response.Failure != nil || len(response.Data) != sizeBytes {
			s.abandon()
			return
		}
		for _, chunk := range requested {
			*chunk = g.appendChunk(response.Data[:chunk.Length])
			response.Data = response.Data[chunk.Length:]
			s.chunkPosition = cmp.Or(s.chunkPosition, chunk.Record.Position)
		}
		g.Store.WAL.FlushAndNotify(func() { s.copyChunks(chunks[len(requested):]) })
	})
}
