package archive

import (
	"errors"
	"fmt"

	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

const challengesDirectory = "challenges/"

func getChallengeName(nonce uint64) string { return fmt.Sprintf("%s%016x", challengesDirectory, nonce) }

// PutChallenge stores a temporary object, by which a node with another URL can recognize this bucket.
func (a *Archive) PutChallenge(nonce uint64) error {
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: getChallengeName(nonce)})
	return err
}

// HasChallenge reports whether the object of PutChallenge exists.
func (a *Archive) HasChallenge(nonce uint64) (bool, error) {
	return a.hasObject(getChallengeName(nonce))
}

func (a *Archive) hasObject(name string) (bool, error) {
	_, err := a.bucket.GetSuffix(a.root+name, 1)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// DeleteChallenge removes the object of PutChallenge.
func (a *Archive) DeleteChallenge(nonce uint64) error {
	return a.DeleteObjects([]string{getChallengeName(nonce)})
}
