package objectstore

import (
	"bytes"
	"errors"
)

// Fault is what happens to one request.
type Fault int

// The faults. The last two apply to Put, and have no effect on other requests.
const (
	NoFault      Fault = iota
	LostRequest        // The request fails without any effect.
	LostResponse       // The request takes effect, and fails.
	LatePut            // The request fails, and takes effect later.
	RepeatedPut        // The request succeeds, and takes effect again later.
	FaultCount
)

// ErrInjected is the error of a Fault.
var ErrInjected = errors.New("injected failure of the bucket")

// Faulty is a Bucket with injected faults, for tests.
type Faulty struct {
	Bucket Bucket
	// DrawFault is called before each request, and may block to delay it.
	DrawFault func() Fault
	// RunLater calls its argument after a delay.
	RunLater func(func())
}

func runRequest[Result any](fault Fault, request func() (Result, error)) (result Result, err error) {
	if fault == LostResponse {
		_, _ = request()
	}
	if fault == LostRequest || fault == LostResponse {
		return result, ErrInjected
	}
	return request()
}

// Put implements Bucket.
func (f Faulty) Put(name string, data []byte) error {
	fault := f.DrawFault()
	if fault == LatePut || fault == RepeatedPut {
		retained := bytes.Clone(data)
		f.RunLater(func() { _ = f.Bucket.Put(name, retained) })
	}
	if fault == LatePut {
		return ErrInjected
	}
	_, err := runRequest(fault, func() (any, error) { return nil, f.Bucket.Put(name, data) })
	return err
}

// Get implements Bucket.
func (f Faulty) Get(name string, position int64, destination []byte) error {
	_, err := runRequest(f.DrawFault(), func() (any, error) { return nil, f.Bucket.Get(name, position, destination) })
	return err
}

// GetSuffix implements Bucket.
func (f Faulty) GetSuffix(name string, sizeBytes int) ([]byte, error) {
	return runRequest(f.DrawFault(), func() ([]byte, error) { return f.Bucket.GetSuffix(name, sizeBytes) })
}

// List implements Bucket.
func (f Faulty) List(directory, after string, limit int) ([]string, error) {
	return runRequest(f.DrawFault(), func() ([]string, error) { return f.Bucket.List(directory, after, limit) })
}

// Delete implements Bucket.
func (f Faulty) Delete(names ...string) error {
	_, err := runRequest(f.DrawFault(), func() (any, error) { return nil, f.Bucket.Delete(names...) })
	return err
}

// AbortUploads implements Bucket.
func (f Faulty) AbortUploads() error {
	_, err := runRequest(f.DrawFault(), func() (any, error) { return nil, f.Bucket.AbortUploads() })
	return err
}

// ListsVersions implements Bucket.
func (f Faulty) ListsVersions(existingName string) (bool, error) {
	return runRequest(f.DrawFault(), func() (bool, error) { return f.Bucket.ListsVersions(existingName) })
}

// FindVersion implements Bucket.
func (f Faulty) FindVersion(prefix, after string, isSelected func(Version) bool) (*Version, error) {
	return runRequest(f.DrawFault(), func() (*Version, error) { return f.Bucket.FindVersion(prefix, after, isSelected) })
}

// CancelPuts implements Bucket.
func (f Faulty) CancelPuts() { f.Bucket.CancelPuts() }

// Sync implements Bucket.
func (f Faulty) Sync(directory string) error {
	_, err := runRequest(f.DrawFault(), func() (any, error) { return nil, f.Bucket.Sync(directory) })
	return err
}
