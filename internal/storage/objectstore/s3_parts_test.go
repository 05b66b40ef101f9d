package objectstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestLargeS3GetIsDividedAndReturnsOneVersion(t *testing.T) {
	const position, sizeBytes, partCount = 7, 3*minGetPartBytes + 5, 3
	versions := [2][]byte{make([]byte, position+sizeBytes), make([]byte, position+sizeBytes)}
	for index, data := range versions {
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(data)
	}
	for _, isReplaced := range []bool{false, true} {
		var requestCount atomic.Int32
		bucket := openMockS3(t, func(w http.ResponseWriter, request *http.Request) {
			version := 1
			if requestCount.Add(1) == 1 && isReplaced {
				version = 0
			}
			w.Header().Set("ETag", fmt.Sprintf(`"%d"`, version))
			http.ServeContent(w, request, "", time.Time{}, bytes.NewReader(versions[version]))
		})
		actual, expectedCount := make([]byte, sizeBytes), int32(partCount)
		if err := bucket.Get("object", position, actual); err != nil || !bytes.Equal(actual, versions[1][position:]) {
			t.Errorf("isReplaced=%t: error = %v, expected the bytes of the last version", isReplaced, err)
		}
		if isReplaced {
			expectedCount++
		}
		if requestCount.Load() != expectedCount {
			t.Errorf("isReplaced=%t: request count = %d, expected %d", isReplaced, requestCount.Load(), expectedCount)
		}
	}
}
