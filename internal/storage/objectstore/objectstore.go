// Package objectstore stores immutable objects in an S3 bucket or a directory.
package objectstore

import (
	"errors"
	"fmt"
	"iter"
	"net/url"
	"path/filepath"
	"time"
)

// MaxPageSize is the most names of one List or Delete.
const MaxPageSize = 1000

// ErrNotFound reports a missing object.
var ErrNotFound = errors.New("the object does not exist")

// Bucket is a set of objects, whose names are paths separated by "/". Its methods block, and are safe for concurrent use.
type Bucket interface {
	// Put returns nil once the object is durable. An object is whole or absent. After an error it can still appear.
	// Put does not retain data.
	Put(name string, data []byte) error
	// Get fills destination with the bytes of an object from position on.
	Get(name string, position int64, destination []byte) error
	// GetSuffix returns the last sizeBytes of an object, or all of a smaller one.
	GetSuffix(name string, sizeBytes int) ([]byte, error)
	// List returns, in ascending order, the first limit entries of directory whose names are above after. directory
	// is empty or ends with "/". The names are relative to it, and those of subdirectories end with "/".
	List(directory, after string, limit int) ([]string, error)
	// Delete removes those of the objects that exist.
	Delete(names ...string) error
	// AbortUploads removes the data of every Put that has not finished. One that is still running may start again.
	AbortUploads() error
	// CancelPuts makes the calls of Put that this process is running fail, where a slow link can prolong them without
	// a bound. It does not block.
	CancelPuts()
	// Sync makes durable an object, or those below a directory, that another program has copied into the bucket.
	Sync(name string) error
	// ListsVersions returns true if FindVersion works, false if the bucket keeps no old versions, and otherwise an error.
	// existingName is any object that exists.
	ListsVersions(existingName string) (bool, error)
	// FindVersion calls isSelected with the versions whose names start with prefix and are above after, in ascending
	// order of their names. It returns the first selected one, or nil. It omits delete markers, and like List the
	// objects whose names end with "/", which other tools store for directories.
	FindVersion(prefix, after string, isSelected func(Version) bool) (*Version, error)
}

// Version is the data of one Put. A versioned bucket keeps it after the object has been deleted or overwritten.
type Version struct {
	Name      string
	IsCurrent bool
	// On the bucket's clock. DeleteTime is when the object was first deleted after PutTime, or zero if that is unknown.
	PutTime, DeleteTime time.Time
	Lock                string // What is known to forbid its deletion, or "". Set only in the result of FindVersion.
}

// Open returns the bucket of s3://BUCKET/PREFIX or file:///DIRECTORY. It does not access the bucket.
func Open(address string) (Bucket, error) {
	parsed, err := url.Parse(address)
	switch {
	case err != nil:
		return nil, errors.Unwrap(err) // Without the URL, which may have a password.
	case parsed.User != nil:
		return nil, errors.New("the URL has credentials, expected them in the environment, such as AWS_ACCESS_KEY_ID")
	case parsed.Scheme == "s3" && parsed.Host != "":
		return openS3(parsed)
	case parsed.Scheme == "file" && parsed.Host == "" && parsed.RawQuery == "" && filepath.IsAbs(parsed.Path):
		return directoryBucket{root: filepath.Clean(parsed.Path)}, nil
	default:
		return nil, fmt.Errorf("the URL is %q, expected s3://BUCKET[/PREFIX] or file:///ABSOLUTE_PATH", address)
	}
}

// IteratePages yields the pages of a complete List.
func IteratePages(bucket Bucket, directory, after string) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		for {
			names, err := bucket.List(directory, after, MaxPageSize)
			if !yield(names, err) || len(names) < MaxPageSize {
				return
			}
			after = names[len(names)-1]
		}
	}
}

// ListAll returns every entry of directory.
func ListAll(bucket Bucket, directory string) (all []string, err error) {
	for names, err := range IteratePages(bucket, directory, "") {
		if err != nil {
			return nil, err
		}
		all = append(all, names...)
	}
	return all, nil
}

// DeleteAfter removes the objects of directory whose names are above after.
func DeleteAfter(bucket Bucket, directory, after string) error {
	for names, err := range IteratePages(bucket, directory, after) {
		if err != nil || len(names) == 0 {
			return err
		}
		paths := make([]string, len(names))
		for index, name := range names {
			paths[index] = directory + name
		}
		if err := bucket.Delete(paths...); err != nil {
			return err
		}
	}
	return nil
}
