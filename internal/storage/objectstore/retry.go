package objectstore

import "errors"

// RetryReads returns a view of bucket that makes up to attemptCount attempts at each read, without a delay.
// ErrNotFound and ErrMarkerMissing are final.
func RetryReads(bucket Bucket, attemptCount int) Bucket {
	return retryingBucket{Bucket: bucket, attemptCount: attemptCount}
}

type retryingBucket struct {
	Bucket
	attemptCount int
}

func (b retryingBucket) retryRead(read func() error) (err error) {
	for range b.attemptCount {
		if err = read(); err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrMarkerMissing) {
			break
		}
	}
	return err
}

func (b retryingBucket) Get(name string, position int64, destination []byte) error {
	return b.retryRead(func() error { return b.Bucket.Get(name, position, destination) })
}

func (b retryingBucket) GetSuffix(name string, sizeBytes int) (data []byte, err error) {
	err = b.retryRead(func() (err error) {
		data, err = b.Bucket.GetSuffix(name, sizeBytes)
		return err
	})
	return data, err
}

func (b retryingBucket) List(directory, after string, limit int) (names []string, err error) {
	err = b.retryRead(func() (err error) {
		names, err = b.Bucket.List(directory, after, limit)
		return err
	})
	return names, err
}
