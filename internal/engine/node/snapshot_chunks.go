package node

import (
	"cmp"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// fetchChunkCount is the number of staged chunks in one request.
const fetchChunkCount = 8

// copyChunks copies the chunks of the snapshot's unpublished uploads, which an entry after the
// snapshot can publish, and then installs the snapshot. They come last, because they pin this node's WAL.
func (s *incomingSnapshot) copyChunks(chunks []*groupstate.Chunk) {
	g, n := s.group, s.group.node
	if len(chunks) == 0 {
		n.store.RequestCheckpoint(s.install)
		return
	}
	requested, sizeBytes := chunks[:min(len(chunks), fetchChunkCount)], 0
	request := &peerpb.Request{Method: peerpb.Request_FETCH_CHUNKS, GroupId: g.id, ReplicaId: s.sourceID}
	for _, chunk := range requested {
		request.Data, sizeBytes = chunk.Encode(request.Data), sizeBytes+int(chunk.Length)
	}
	n.peers.Call(metadata.GetNodeID(s.sourceID), request, fetchTimeout, func(response *peerpb.Response) {
		if !s.isActive() {
			return
		}
		if response.Failure != nil || len(response.Data) != sizeBytes {
			g.incoming = nil // The leader repeats its offer.
			return
		}
		for _, chunk := range requested {
			location := n.appendRecord(nil, response.Data[:chunk.Length], recordCopiedData)
			response.Data = response.Data[chunk.Length:]
			chunk.Record, chunk.Offset = location, location.Length-chunk.Length
			s.chunkPosition = cmp.Or(s.chunkPosition, location.Position)
		}
		n.store.WAL.FlushAndNotify(func() { s.copyChunks(chunks[len(requested):]) })
	})
}

// serveFetchChunks answers copyChunks. If the WAL no longer has the chunks, the caller gets a newer snapshot.
func (n *Node) serveFetchChunks(callerID uint32, request *peerpb.Request, respond peers.Responder) {
	g := n.findStartedReplica(request)
	if g == nil {
		respond(nil, n.refuseAsMissingReplica(request))
		return
	}
	var chunks []groupstate.Chunk
	var locations []wal.Location
	for reader := codec.NewReader(request.Data); reader.Len() > 0; {
		chunk := groupstate.DecodeChunk(&reader)
		if reader.Err() != nil || len(chunks) == fetchChunkCount || uint64(chunk.Offset)+uint64(chunk.Length) > uint64(chunk.Record.Length) ||
			int(chunk.Record.Length) > n.store.WAL.GetMaxRecordBytes() || chunk.Record.End() > n.store.WAL.GetDurablePosition() {
			respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "chunk %d of the request is malformed or outside the WAL", len(chunks)))
			return
		}
		chunks, locations = append(chunks, chunk), append(locations, chunk.Record)
	}
	g.ReadRecords(locations, func(records [][]byte) {
		if records == nil {
			for _, follower := range g.replica.GetFollowers() {
				if metadata.GetNodeID(follower.ID) == callerID && follower.IsAwaitingSnapshot() {
					g.replica.RequireSnapshot(follower)
				}
			}
			respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d no longer has the staged chunks", n.id))
			return
		}
		response := &peerpb.Response{}
		for index, chunk := range chunks {
			response.Data = append(response.Data, records[index][chunk.Offset:][:chunk.Length]...)
		}
		respond(response, nil)
	})
}
