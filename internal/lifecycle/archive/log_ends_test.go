package archive

import (
	"math/rand/v2"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// observedBucket calls afterGetSuffix after each GetSuffix.
type observedBucket struct {
	*objectstore.Memory
	afterGetSuffix func()
}

func (b observedBucket) GetSuffix(name string, sizeBytes int) ([]byte, error) {
	defer b.afterGetSuffix()
	return b.Memory.GetSuffix(name, sizeBytes)
}

// The first list exceeds suffixBytes, so it takes two requests.
func TestListOfEndsThatIsReplacedDuringItsDownloadIsRead(t *testing.T) {
	const firstCount = 4000
	for _, expectedCount := range []int{10, firstCount - 10, firstCount + 10} {
		bucket, random := new(objectstore.Memory), rand.New(rand.NewPCG(1, 1))
		requireNoError(t, Create(bucket, testArchiveID))
		ends := make([]LogEnd, max(firstCount, expectedCount))
		for index := range ends {
			ends[index] = LogEnd{TenantID: uint64(index), KeyTime: random.Int64()}
		}
		putEnds := func(count int) { requireNoError(t, Open(bucket, testArchiveID, 1).PutLogEnds(1, ends[:count])) }
		putEnds(firstCount)
		actual, err := Open(observedBucket{bucket, func() { putEnds(expectedCount) }}, testArchiveID, 1).ReadLogEnds()
		if err != nil || len(actual) != expectedCount {
			t.Errorf("ReadLogEnds has %d tenants, error = %v, expected %d", len(actual), err, expectedCount)
		}
	}
}
