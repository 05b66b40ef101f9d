package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// compareReplicas reads every retained record and every key from the storage of every replica, and
// compares them with the model. It returns false if a node stopped or the cluster changed meanwhile.
func (s *simulation) compareReplicas() bool {
	var scans []*replicaScan
	for _, t := range s.listLiveTenants() {
		tenantRecord := s.metadata.GetTenant(t.id)
		for _, replicaID := range s.metadata.GetGroup(tenantRecord.GroupId).DesiredReplicas {
			scan := &replicaScan{process: s.getMachine(metadata.GetNodeID(replicaID)).process, tenant: t, record: tenantRecord}
			scan.store = scan.process.getGroupStore(tenantRecord.GroupId)
			scans = append(scans, scan)
			scan.process.engine.FindShard(scan.record.GroupId).GetLoop().Post(scan.startScan)
		}
	}
	s.waitUntil(checkProgress, progressTimeout, func() string {
		if slices.ContainsFunc(scans, func(scan *replicaScan) bool { return !scan.isEnded && scan.process.isServing() }) {
			return "a replica has not returned its records and keys"
		}
		return ""
	})
	return !slices.ContainsFunc(scans, func(scan *replicaScan) bool { return !scan.isComplete })
}

// replicaScan verifies one tenant on one node.
type replicaScan struct {
	process             *process
	store               *storage.Shard // Of the group, at the start.
	tenant              *tenant
	record              *metadatapb.Tenant
	isEnded, isComplete bool
}

// getLog returns the log's applied state. It ends the scan and returns nil if the log has left the shard.
func (r *replicaScan) getLog() *groupstate.Log {
	s := r.process.simulation
	state := r.process.engine.GetGroupState(r.record.GroupId)
	hasLeft := state == nil || r.process.getGroupStore(r.record.GroupId) != r.store
	if r.isEnded = r.isEnded || hasLeft || s.metadata.GetTenant(r.tenant.id) != r.record; r.isEnded {
		return nil
	}
	if log := state.Logs[r.record.LogId]; log != nil {
		return log
	}
	return &groupstate.Log{}
}

func (r *replicaScan) startScan() {
	s, log := r.process.simulation, r.getLog()
	if log == nil {
		return
	}
	if log.EndOffset != r.tenant.endOffset {
		r.retryScan(fmt.Sprintf("ends at offset %d, expected %d", log.EndOffset, r.tenant.endOffset))
		return
	}
	if r.tenant.consumers.findIndex(log.Consumers) < r.tenant.consumers.minIndex {
		r.retryScan(fmt.Sprintf("has the consumers %+v, expected %+v", log.Consumers, r.tenant.consumers.getNewest()))
		return
	}
	s.checkStartOffset(r.tenant, log.Start.Offset)
	r.scanRecords(log.Start.Offset, log.EndOffset)
}

// retryScan ends a scan that a delayed attempt may have overtaken. A lasting difference is a loss.
func (r *replicaScan) retryScan(difference string) {
	const maxRetryCount = 10
	s := r.process.simulation
	if r.isEnded, r.tenant.scanRetryCount = true, r.tenant.scanRetryCount+1; r.tenant.scanRetryCount > maxRetryCount {
		s.fail(checkDurability, "tenant %d on node %d %s", r.tenant.id, r.process.machine.id, difference)
	}
}

// checkError ends the scan if err is set, and reports whether it was. Damage is reported as the engine would.
func (r *replicaScan) checkError(err error) bool {
	if err != nil {
		if errors.Is(err, vfs.ErrCorrupt) {
			r.process.handleFatalError(err)
		}
		r.retryScan(fmt.Sprintf("cannot be read: %v", err))
	}
	return err != nil
}

func (r *replicaScan) scanRecords(offset, endOffset uint64) {
	s, log := r.process.simulation, r.getLog()
	if log == nil {
		return
	}
	if offset = max(offset, log.GetLocalStart().Offset); offset >= endOffset {
		r.scanKeys(logBounds{log.Start.Offset, endOffset})
		return
	}
	r.store.Logs.Read(r.record.LogId, offset, endOffset, 1<<20, 1, func(data []byte, err error) {
		if r.checkError(err) {
			return
		}
		appends, err := record.SplitVerified(data)
		mustSucceed(err)
		s.checkAppends(checkReplicas, r.tenant, offset, appends)
		r.scanRecords(appends[len(appends)-1].GetEndOffset(), endOffset)
	})
}

func (a *storedAppend) getKeyValue() keyindex.Value {
	return keyindex.Value{CommitTime: a.CommitTime, FirstOffset: a.FirstOffset, Digest: a.ComputeKeyDigest(), RecordCount: a.RecordCount}
}

func (r *replicaScan) scanKeys(bounds logBounds) {
	appends := r.tenant.appends[:r.tenant.findAppendIndex(bounds.endOffset)]
	s, t, hasher := r.process.simulation, r.tenant, keyindex.NewHasher(hashSecret)
	pendingCount := len(appends) + 1
	finishKey := func() {
		if pendingCount--; pendingCount == 0 && !r.isEnded {
			r.scanStreams(bounds)
		}
	}
	for _, stored := range appends {
		k := stored.attempt.write.key
		r.store.Keys.Load(r.record.LogId, hasher.MakeKey(t.id, k.name), func(actual keyindex.Value, found bool, err error) {
			if r.getLog() == nil || r.checkError(err) {
				return
			}
			expected := stored.getKeyValue()
			if actual != expected && !s.mayBeExpired(t, k) {
				s.fail(checkReplicas, "node %d has found=%v and %+v for key %s of tenant %d, expected %+v", r.process.machine.id, found, actual, k.name, t.id, expected)
			}
			finishKey()
		})
	}
	finishKey()
}
