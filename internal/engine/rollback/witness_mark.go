package rollback

import (
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
)

// WitnessMark is how far a disk has durably come. The zero value is no mark.
type WitnessMark struct {
	DiskID     uint64
	BootID     uint64
	BootNumber uint64 // At least that of the boot on disk, and above that of each earlier boot that a peer has named.
	Position   uint64
}

// Encode appends the mark to buffer.
func (m WitnessMark) Encode(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, m.DiskID, m.BootID, m.BootNumber, m.Position)
}

// DecodeWitnessMark is the inverse of WitnessMark.Encode. The caller checks reader.Err.
func DecodeWitnessMark(reader *codec.Reader) WitnessMark {
	return WitnessMark{DiskID: reader.ReadUvarint(), BootID: reader.ReadUvarint(), BootNumber: reader.ReadUvarint(), Position: reader.ReadUvarint()}
}

// IsWithin reports whether the disk whose boots these are, oldest first, has reached the mark.
func (m WitnessMark) IsWithin(boots []storage.Boot) bool {
	if m == (WitnessMark{}) {
		return true
	}
	for index, boot := range boots {
		if boot.ID == m.BootID {
			return index == len(boots)-1 || m.Position <= boot.EndPosition
		}
	}
	// Positions never decrease within one history. The boots that are forgotten between two others have written nothing.
	for index := 1; index < len(boots); index++ {
		if boots[index-1].Number < m.BootNumber && m.BootNumber < boots[index].Number {
			return m.Position <= boots[index].StartPosition
		}
	}
	return m.BootNumber < boots[0].Number && m.Position <= boots[0].EndPosition
}
