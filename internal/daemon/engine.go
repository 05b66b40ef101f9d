package daemon

import (
	"github.com/hollowmere/fairlog/internal/engine/node"
)

// newEngine replays the WAL and returns the node's engine.
func (d *daemon) newEngine() (*node.Node, error) {
	archive, err := d.config.getArchiveOptions()
	if err != nil {
		return nil, err
	}
	if archive.Bucket != nil && d.config.EnableFaultInjection {
		archive.Bucket = d.bucketFaults.wrapBucket(archive.Bucket)
	}
	// The server exists before the loop runs.
	archive.AwaitDownload = func(tenantID uint64, decodedBytes int) { d.server.AwaitDownload(tenantID, decodedBytes) }
	engine, err := node.New(node.Config{
		NodeID: d.config.NodeID, Loops: d.listLoops(), Store: d.store, Transport: d.transport, Metadata: d.metadata,
		HashSecret: d.key.GetHashSecret(), Random: newRandom(), Logger: d.config.Logger,
		Admission: d.config.Admission, Archive: archive, OnFatal: d.reportFatal,
		Continuity: d.continuityMark, AssumeNoRollback: d.config.AssumeNoRollback,
		MarkLocation:      d.continuityFile.FindLocation(d.continuityFile.ReadMachine(), d.store.GetMarkLocation()),
		SurplusShardCount: len(d.runners) - d.config.ShardCount,
		MaxTenantCount:    d.config.PlanMemory().GetMaxTenantCount(d.config.ShardCount),
		ReplicationBytes:  d.config.PlanMemory().ReplicationBytes,
	})
	if err == nil {
		engine.SetSeeds(d.config.Join)
	}
	return engine, err
}
