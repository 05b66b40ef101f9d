package sim

import (
	"bytes"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

// ObserveCapture implements shard.Observer.
func (s *simulation) ObserveCapture(groupID uint32, state *groupstate.State, encode func() []byte) func() []byte {
	expected := state.Encode()
	return func() []byte {
		actual := encode()
		if !bytes.Equal(actual, expected) {
			s.fail(checkCapture, "a checkpoint stores the state %x of group %d, which was %x at its capture", actual, groupID, expected)
		}
		return actual
	}
}
