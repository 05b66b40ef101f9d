package idmap

import (
	"math/rand/v2"
	"testing"
)

func TestMapMatchesBuiltInMap(t *testing.T) {
	for _, idCount := range []uint64{3, 40, 3000} {
		random := rand.New(rand.NewPCG(idCount, 0))
		ids := make([]uint64, idCount)
		for index := range ids[1:] {
			ids[index] = random.Uint64()
		}
		var actual Map[int]
		expected := map[uint64]*int{}
		for step := range 200000 {
			switch id := ids[random.Uint64N(idCount)]; {
			case step == 100000:
				actual.Clear()
				clear(expected)
			case actual.Get(id) != expected[id] || actual.count != len(expected):
				t.Fatalf("idCount=%d, step %d: ID %d has %v among %d, expected %v among %d",
					idCount, step, id, actual.Get(id), actual.count, expected[id], len(expected))
			case random.IntN(2) == 0:
				expected[id] = new(step)
				actual.Set(id, expected[id])
			default:
				delete(expected, id)
				actual.Delete(id)
			}
		}
	}
}
