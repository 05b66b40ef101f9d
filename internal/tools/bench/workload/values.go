package workload

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/hollowmere/fairlog/internal/platform/bytesize"
)

// ByteCount is a size such as 1024, 64KiB or 1GB.
type ByteCount uint64

// ByteRate is a number of bytes per second, such as 100MB/s.
type ByteRate uint64

// Goodput is a rate of appends (1000/s) or of payload bytes (50MB/s).
type Goodput struct {
	PerSecond float64 `yaml:"-"`
	IsBytes   bool    `yaml:"-"`
}

// Target kinds.
const (
	TargetAll      = "all"
	TargetNode     = "node"
	TargetZone     = "zone"
	TargetLeaderOf = "leader_of"
)

// Target selects the nodes of a fault.
type Target struct {
	Kind string `yaml:"-"`
	ID   uint32 `yaml:"-"` // Of the node or group.
	Zone string `yaml:"-"`
}

func newValueError(node *yaml.Node, expected string) error {
	return fmt.Errorf("line %d: value %.80q is invalid, expected %s", node.Line, node.Value, expected)
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (c *ByteCount) UnmarshalYAML(node *yaml.Node) error {
	value, err := bytesize.Parse(node.Value)
	if err != nil {
		return newValueError(node, "a size such as 1024, 64KiB or 1GB")
	}
	*c = ByteCount(value)
	return nil
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *ByteRate) UnmarshalYAML(node *yaml.Node) error {
	value, err := bytesize.ParseRate(node.Value)
	if err != nil {
		return newValueError(node, "a bandwidth such as 100MB/s")
	}
	*r = ByteRate(value)
	return nil
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (g *Goodput) UnmarshalYAML(node *yaml.Node) error {
	amount := strings.TrimSuffix(node.Value, "/s")
	if count, err := strconv.ParseFloat(amount, 64); err == nil && isInRange(count, 0, math.MaxInt64) {
		*g = Goodput{PerSecond: count}
	} else if byteCount, err := bytesize.Parse(amount); err == nil && strings.HasSuffix(amount, "B") {
		*g = Goodput{PerSecond: float64(byteCount), IsBytes: true}
	} else {
		return newValueError(node, "a rate such as 1000/s or 50MB/s")
	}
	return nil
}

func (g Goodput) String() string {
	if g.IsBytes {
		return fmt.Sprintf("%.2f MB/s", g.PerSecond/1e6)
	}
	return fmt.Sprintf("%.1f/s", g.PerSecond)
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (t *Target) UnmarshalYAML(node *yaml.Node) error {
	kind, name, _ := strings.Cut(node.Value, ":")
	id, err := strconv.ParseUint(name, 10, 32)
	switch {
	case node.Value == TargetAll:
		*t = Target{Kind: kind}
	case kind == TargetZone && name != "":
		*t = Target{Kind: kind, Zone: name}
	case (kind == TargetNode || kind == TargetLeaderOf) && err == nil && id > 0:
		*t = Target{Kind: kind, ID: uint32(id)}
	default:
		return newValueError(node, "all, node:N, zone:Z or leader_of:GROUP, with N and GROUP from 1")
	}
	return nil
}

func (t Target) String() string {
	switch t.Kind {
	case TargetAll:
		return t.Kind
	case TargetZone:
		return t.Kind + ":" + t.Zone
	}
	return fmt.Sprintf("%s:%d", t.Kind, t.ID)
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (a *Arrival) UnmarshalYAML(node *yaml.Node) error {
	type fields Arrival
	if node.Kind == yaml.MappingNode {
		return node.Decode((*fields)(a))
	}
	if node.Value != "poisson" {
		return newValueError(node, "poisson or {burst: {period, duty}}")
	}
	return nil
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *RecordSize) UnmarshalYAML(node *yaml.Node) error {
	type fields RecordSize
	if node.Kind == yaml.MappingNode {
		return node.Decode((*fields)(s))
	}
	return s.Median.UnmarshalYAML(node)
}

// isInRange is false for NaN.
func isInRange(value, minimum, maximum float64) bool { return minimum <= value && value <= maximum }
