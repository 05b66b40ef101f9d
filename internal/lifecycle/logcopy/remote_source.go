package logcopy

import (
	"errors"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// RemoteSource is the source of a move that another node stores.
type RemoteSource struct {
	Copy
	Log *groupstate.DetachedLog
}

// ListRemoteSources passes done, by tenant ID, the sources on the other registered nodes, and those nodes that have not answered.
func (g *Group) ListRemoteSources(done func(sources map[uint64][]RemoteSource, failedNodeIDs []uint32)) {
	sources, pendingCount := map[uint64][]RemoteSource{}, 1
	var failedNodeIDs []uint32
	endCall := func() {
		if pendingCount--; pendingCount == 0 {
			slices.Sort(failedNodeIDs)
			done(sources, failedNodeIDs)
		}
	}
	for _, node := range g.Metadata.GetNodes() {
		if node.Id == g.NodeID || !metadata.IsRegistered(node) {
			continue
		}
		pendingCount++
		g.Caller.Call(node.Id, &peerpb.Request{Method: peerpb.Request_LIST_SOURCES, Version: g.Metadata.GetVersion()}, fetchTimeout, func(response *peerpb.Response) {
			defer endCall()
			logs := groupstate.RetainedLogs{}
			if response.Failure != nil || logs.Decode(response.Data) != nil {
				failedNodeIDs = append(failedNodeIDs, node.Id)
				return
			}
			for _, logID := range logs.ListIDs() {
				log := logs[logID]
				part := Copy{ReplicaID: uint64(node.Id), BootID: response.BootId, LogID: logID, Target: &log.Log, IsRecovery: true}
				sources[log.TenantID] = append(sources[log.TenantID], RemoteSource{part, log})
			}
		})
	}
	endCall()
}

// IsSourceFetch reports whether the fetch request is for a RemoteSource.
func IsSourceFetch(request *peerpb.Request) bool { return request.IsRecovery && request.GroupId == 0 }

// ServeSourceFetch answers a fetch for a RemoteSource. findLog returns its state, or nil once the node has freed it.
// handleDamage precedes the answer if an append is damaged.
func (s *Service) ServeSourceFetch(request *peerpb.Request, findLog func() *groupstate.Log, handleDamage func(), respond Responder) {
	c := &s.config
	if request.BootId != c.BootID {
		respond(nil, c.refuseAsUnavailable("has restarted since it offered the copy"))
		return
	}
	c.readLog(request, findLog(), 0, func(response *peerpb.Response, err error) {
		if errors.Is(err, logstore.ErrDamaged) {
			handleDamage()
		}
		if log, failure := findLog(), c.convertReadError(request.LogId, err); log == nil || failure != nil {
			respond(nil, failure)
		} else {
			response.Log = log.EncodeWithoutAges(c.Metadata.GetFormatVersion())
			respond(response, nil)
		}
	})
}
