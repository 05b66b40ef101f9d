package sdk

import (
	"fmt"
	"strconv"
	"strings"
)

// Position is an offset together with the log that it belongs to. A call with a Position fails if the tenant was
// deleted and created again, or if records before the offset were discarded. The zero value is offset 0 of the
// tenant's current log. The text form, which is also the JSON form, is TENANT_ID:LOG_EPOCH:OFFSET.
type Position struct {
	TenantID uint64
	LogEpoch uint64
	Offset   uint64
}

// WithOffset returns the position of offset in the same log.
func (p Position) WithOffset(offset uint64) Position {
	p.Offset = offset
	return p
}

func (p Position) String() string { return fmt.Sprintf("%d:%d:%d", p.TenantID, p.LogEpoch, p.Offset) }

// MarshalText implements encoding.TextMarshaler.
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Position) UnmarshalText(text []byte) error {
	var numbers [3]uint64
	fields := strings.Split(string(text), ":")
	for index, field := range fields {
		number, err := strconv.ParseUint(field, 10, 64)
		if err != nil || len(fields) != len(numbers) {
			return fmt.Errorf("position is %.64q, expected TENANT_ID:LOG_EPOCH:OFFSET", text)
		}
		numbers[index] = number
	}
	*p = Position{TenantID: numbers[0], LogEpoch: numbers[1], Offset: numbers[2]}
	return nil
}
