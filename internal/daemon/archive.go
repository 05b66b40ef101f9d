package daemon

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// At the longest interval, a deleted tenant still leaves the packs within storage.ErasureDeadline.
const minArchiveInterval, maxArchiveInterval = 10 * time.Millisecond, 5 * time.Minute

func (c *Config) getArchiveOptions() (options archiver.Options, err error) {
	if c.ArchiveURL == "" {
		return options, nil
	}
	options = archiver.Options{
		URL: c.ArchiveURL, Interval: c.ArchiveInterval, LocalAge: c.ArchiveLocalAge, MemoryBytes: c.PlanMemory().ArchiveBytes,
	}
	if options.Bucket, err = objectstore.Open(c.ArchiveURL); err != nil {
		return options, fmt.Errorf("--archive-url: %w", err)
	}
	if endpoint := objectstore.GetEndpoint(options.Bucket); endpoint != "" { // Another server can have a copy under the same URL.
		options.URL += " at " + endpoint
	}
	return options, nil
}

// bucketFaults has the injected faults of the node's bucket.
type bucketFaults struct{ isDown, isUnreliable atomic.Bool }

func (f *bucketFaults) wrapBucket(bucket objectstore.Bucket) objectstore.Bucket {
	const requestsPerFault, maxPutDelay = 4, 3 * time.Second
	return objectstore.Faulty{
		Bucket: bucket,
		DrawFault: func() objectstore.Fault {
			switch {
			case f.isDown.Load():
				return objectstore.LostRequest
			case f.isUnreliable.Load() && rand.N(requestsPerFault) == 0:
				return rand.N(objectstore.FaultCount)
			default:
				return objectstore.NoFault
			}
		},
		RunLater: func(put func()) { time.AfterFunc(rand.N(maxPutDelay), put) },
	}
}
