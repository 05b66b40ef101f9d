package sim

import (
	"bytes"
	"encoding/binary"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// flipBodyBit damages the byte at index in the body of each copy of a payment on m.
func (s *script) flipBodyBit(m *machine, w *write, index int) {
	const maxEnvelopeBytes = 100
	memory, stored := m.disk.memory, w.key.stored
	pattern := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(stored.CommitTime)), stored.Digest)
	for _, path := range memory.ListFiles(m.getIndexDirectory("offset-index")) {
		memory.SetHook(nil)
		content, err := vfs.ReadFile(memory, path)
		mustSucceed(err)
		memory.SetHook(m.disk.delayOperation)
		if offset := bytes.Index(content, pattern); offset >= 0 {
			m.damageFile(path, flippedBit, int64(offset+maxEnvelopeBytes+index))
		}
	}
	m.isDamaged = false // So that the recovery check fails a quarantine.
}

func TestAppendWithDifferentDamageOnEveryReplicaIsRepaired(t *testing.T) {
	t.Parallel()
	for name, distanceBytes := range map[string]int{"three copies": 1, "two copies": 100} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				first, _ := s.storeColdAppends()
				s.flipBodyBit(s.a, first, 0)
				s.flipBodyBit(s.b, first, distanceBytes)
				if name == "two copies" {
					s.c.stopNode(false)
				} else {
					s.flipBodyBit(s.c, first, 2*distanceBytes)
				}
				s.readAppend(s.a, first).expectReason(fairlogv1.Reason_UNAVAILABLE, fairlogv1.Reason_REASON_UNSPECIFIED)
				s.waitForRepairs(s.a, 1)
				s.readAppend(s.a, first).expectSuccess()
			})
		})
	}
}
