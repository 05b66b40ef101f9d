package daemon

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/server/usagehistory"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// usageFlushTimeout bounds the time by which the usage history delays a shutdown.
const usageFlushTimeout = time.Second

func (d *daemon) openUsageHistory() (err error) {
	filesystem := vfs.NewOS()
	if d.faulty != nil {
		filesystem = d.faulty
	}
	d.usage, err = usagehistory.Open(usagehistory.Options{
		FS: filesystem, Directory: filepath.Join(d.config.DataDirectory, storage.UsageDirectoryName),
		Source: usagehistory.Source{NodeID: d.config.NodeID, DiskID: d.store.GetDiskID()}, Logger: d.config.Logger,
	})
	return err
}

// startUsageHistory must precede the start of the event loop. The result saves the last measurements.
func (d *daemon) startUsageHistory(ctx context.Context) (flush func(timeout time.Duration)) {
	for _, shard := range d.engine.ListShards() {
		shard.SetUsageSink(d.usage.AddPeriod)
	}
	ctx, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		d.usage.Run(ctx, d.server)
		close(stopped)
	}()
	return func(timeout time.Duration) {
		shards, flushedCount := d.engine.ListShards(), new(atomic.Int32)
		for _, shard := range shards {
			shard.GetLoop().Post(func() {
				if shard.FlushUsage(); int(flushedCount.Add(1)) == len(shards) {
					stop()
				}
			})
		}
		select {
		case <-stopped:
		case <-time.After(timeout):
		}
	}
}
