package sim

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
)

// shardRouter passes each request to the shard of its tenant, as the server does. Callbacks run on that shard's loop.
type shardRouter struct{ process *process }

func (p *process) getShard() shardRouter { return shardRouter{p} }

func (r shardRouter) findShard(tenantID uint64) nodeapi.Shard {
	return r.process.engine.FindShard(metadata.GetServingGroupID(r.process.metadata.GetTenant(tenantID)))
}

// runOnShard posts event only if another loop of the process is running.
func (p *process) runOnShard(s nodeapi.Shard, event func(nodeapi.Shard)) {
	if p.runningLoop == nil || s.GetLoop() == p.runningLoop {
		event(s)
	} else {
		s.GetLoop().Post(func() { event(s) })
	}
}

func (r shardRouter) SubmitAppends(request *nodeapi.Append) {
	s := r.findShard(request.TenantID)
	if request.Records == nil {
		r.process.uploadShards[request] = s
	}
	r.process.runOnShard(s, func(s nodeapi.Shard) { s.SubmitAppends(request) })
}

func (r shardRouter) AddChunk(request *nodeapi.Append, chunk *bufferpool.Buffer) {
	r.process.runOnShard(r.process.uploadShards[request], func(s nodeapi.Shard) { s.AddChunk(request, chunk) })
}

func (r shardRouter) CancelAppend(request *nodeapi.Append) {
	if s := r.process.uploadShards[request]; s != nil {
		r.process.runOnShard(s, func(s nodeapi.Shard) { s.CancelAppend(request) })
	}
}

func (r shardRouter) QueryKey(query nodeapi.KeyQuery, done func(*fairlogv1.KeyResponse, *fairlogv1.Failure)) {
	r.process.runOnShard(r.findShard(query.TenantID), func(s nodeapi.Shard) { s.QueryKey(query, done) })
}

func (r shardRouter) Read(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	r.process.runOnShard(r.findShard(request.TenantID), func(s nodeapi.Shard) { s.Read(request, done) })
}

func (r shardRouter) Trim(request nodeapi.TrimRequest, done func(uint64, *fairlogv1.Failure)) {
	r.process.runOnShard(r.findShard(request.TenantID), func(s nodeapi.Shard) { s.Trim(request, done) })
}

func (r shardRouter) GetTenantUsage(tenantID uint64) (*fairlogv1.TenantUsage, *fairlogv1.Failure) {
	r.process.PauseSiblings()
	return r.findShard(tenantID).GetTenantUsage(tenantID)
}
