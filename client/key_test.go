package client_test

import (
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/hollowmere/fairlog/client"
)

func TestKeysAreIncreasingUUIDv7(t *testing.T) {
	previous := ""
	for range 10000 {
		key := client.NewKey()
		parsed := uuid.MustParse(key)
		age := time.Since(time.Unix(parsed.Time().UnixTime())).Abs()
		if key <= previous || parsed.Version() != 7 || parsed.Variant() != uuid.RFC4122 || age > time.Hour {
			t.Fatalf("key = %s, expected a UUIDv7 of the current time above %q", key, previous)
		}
		previous = key
	}
}
