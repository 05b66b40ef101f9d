package daemon

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// At the longest interval, a deleted tenant still leaves the packs within storage.ErasureDeadline.
const minArchiveInterval, maxArchiveInterval = 10 * time.Millisecond, 5 * time.Minute

const endpointSeparator = " at "

func (c *Config) getArchiveOptions() (options archiver.Options, err error) {
	if c.ArchiveURL == "" {
		return options, nil
	}
	options = archiver.Options{
		OpenBucket: reopenBucket, Interval: c.ArchiveInterval, LocalAge: c.ArchiveLocalAge, MemoryBytes: c.PlanMemory().ArchiveBytes,
	}
	if options.Bucket, options.URL, err = openBucket(c.ArchiveURL); err != nil {
		return options, fmt.Errorf("--archive-url: %w", err)
	}
	return options, nil
}

// openBucket also returns address with the endpoint that it resolves to. Another server can have a copy under the same address.
func openBucket(address string) (bucket objectstore.Bucket, resolvedURL string, err error) {
	if bucket, err = objectstore.Open(address); err != nil {
		return nil, "", err
	}
	if endpoint := objectstore.GetEndpoint(bucket); endpoint != "" {
		address += endpointSeparator + endpoint
	}
	return bucket, address, nil
}

// reopenBucket returns the bucket of a resolvedURL of openBucket, unless this node's environment selects another server.
func reopenBucket(resolvedURL string) (objectstore.Bucket, error) {
	address := resolvedURL
	if strings.HasPrefix(address, "s3:") {
		address, _, _ = strings.Cut(address, endpointSeparator+"http")
	}
	bucket, actualURL, err := openBucket(address)
	if err == nil && actualURL != resolvedURL {
		return nil, fmt.Errorf("this node's AWS configuration selects %s, expected %s", actualURL, resolvedURL)
	}
	return bucket, err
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
