package fairlogv1

import (
	"time"

	"github.com/google/uuid"
)

const (
	canonicalUUIDBytes = 36
	// A key whose time is outside these years only resembles a UUIDv7, as a digest in the form of a UUID can.
	minKeyYear, maxKeyYear = 2020, 2200
)

// FindKeyCreationTime returns the time, to the second, in a key that is a UUIDv7 in its canonical
// form, as the SDK's keys are. That time is the key's default first_sent_time.
func FindKeyCreationTime[Key string | []byte](key Key) (creationTime time.Time, ok bool) {
	const versionIndex = 14
	if len(key) != canonicalUUIDBytes || key[versionIndex] != '7' {
		return time.Time{}, false
	}
	parsed, err := uuid.ParseBytes([]byte(key))
	if err != nil || parsed.Variant() != uuid.RFC4122 {
		return time.Time{}, false
	}
	seconds, _ := parsed.Time().UnixTime()
	creationTime = time.Unix(seconds, 0)
	year := creationTime.UTC().Year()
	return creationTime, year >= minKeyYear && year <= maxKeyYear
}
