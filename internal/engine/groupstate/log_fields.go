package groupstate

import (
	"fmt"

	"github.com/hollowmere/fairlog/internal/engine/groupstate/groupstatepb"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// CopyPath is an operation that builds a log from another copy of it. Its values are stored in commands.
type CopyPath uint8

// The paths, each with its source.
const (
	Move     CopyPath = iota // The sealed log in another group.
	Restore                  // The newest part in the archive.
	Recovery                 // The survivor's log, or the newest part in the archive if that is ahead.
	copyPathCount
)

// Rule says what a CopyPath does with a field of Log.
type Rule uint8

// The rules.
const (
	Kept    Rule = iota + 1 // The field gets the source's value.
	Reset                   // The field gets its zero value.
	Derived                 // The path computes the field from the tenant's record, the copied data or several sources.
)

type (
	descriptor = groupstatepb.LogDescriptor
	rules      = [copyPathCount]Rule
)

// logFields has one row for each field of Log: its rules for a Move, a Restore and a Recovery, and its field in the
// descriptor. Checkpoints, snapshots, retained logs and peer responses keep every field.
var logFields = []logField{
	bindInteger("TenantID", rules{Derived, Derived, Derived},
		func(l *Log, d *descriptor) (*uint64, *uint64) { return &l.TenantID, &d.TenantId }),
	bindField("KeyHasher", rules{Derived, Derived, Derived}, encodeKeyHasher, decodeKeyHasher,
		func(l *Log, d *descriptor) (**keyindex.TenantHasher, **groupstatepb.KeyHasher) {
			return &l.KeyHasher, &d.KeyHasher
		}),
	bindField("Phase", rules{Reset, Reset, Reset}, func(p *Phase, stored *uint32) { *stored = uint32(*p) }, decodePhase,
		func(l *Log, d *descriptor) (*Phase, *uint32) { return &l.Phase, &d.Phase }),
	bindField("Start", rules{Kept, Kept, Derived}, encodeBoundary, addNilError(decodeBoundary),
		func(l *Log, d *descriptor) (*logstore.Boundary, **groupstatepb.Boundary) { return &l.Start, &d.Start }),
	bindInteger("EndOffset", rules{Derived, Derived, Derived},
		func(l *Log, d *descriptor) (*uint64, *uint64) { return &l.EndOffset, &d.EndOffset }),
	bindInteger("EndByte", rules{Derived, Derived, Derived},
		func(l *Log, d *descriptor) (*uint64, *uint64) { return &l.EndByte, &d.EndByte }),
	bindInteger("FirstTime", rules{Kept, Kept, Derived},
		func(l *Log, d *descriptor) (*int64, *int64) { return &l.FirstTime, &d.FirstTime }),
	bindInteger("LastTime", rules{Kept, Kept, Derived},
		func(l *Log, d *descriptor) (*int64, *int64) { return &l.LastTime, &d.LastTime }),
	bindInteger("KeyHorizon", rules{Kept, Kept, Derived},
		func(l *Log, d *descriptor) (*int64, *int64) { return &l.KeyHorizon, &d.KeyHorizon }),
	bindInteger("KeyHorizonDate", rules{Kept, Kept, Derived},
		func(l *Log, d *descriptor) (*int64, *int64) { return &l.KeyHorizonDate, &d.KeyHorizonDate }),
	bindField("Timeline", rules{Kept, Kept, Derived}, encodeTimelineMessage, decodeTimelineMessage,
		func(l *Log, d *descriptor) (*Timeline, **groupstatepb.Timeline) { return &l.Timeline, &d.Timeline }),
	bindField("Archive", rules{Kept, Derived, Derived}, encodeArchive, addNilError(decodeArchive),
		func(l *Log, d *descriptor) (**Archive, **groupstatepb.Archive) { return &l.Archive, &d.Archive }),
	bindInteger("FirstEpochAlias", rules{Derived, Derived, Derived},
		func(l *Log, d *descriptor) (*uint64, *uint64) { return &l.FirstEpochAlias, &d.FirstEpochAlias }),
	bindInteger("StreamHorizon", rules{Kept, Reset, Reset},
		func(l *Log, d *descriptor) (*int64, *int64) { return &l.StreamHorizon, &d.StreamHorizon }),
	bindInteger("StreamRenewalTime", rules{Kept, Reset, Reset},
		func(l *Log, d *descriptor) (*int64, *int64) { return &l.StreamRenewalTime, &d.StreamRenewalTime }),
	bindInteger("ExpiryLimit", rules{Kept, Kept, Derived},
		func(l *Log, d *descriptor) (*int64, *int64) { return &l.ExpiryLimit, &d.ExpiryLimit }),
	bindInteger("StreamDigestStart", rules{Kept, Kept, Derived},
		func(l *Log, d *descriptor) (*uint64, *uint64) { return &l.StreamDigestStart, &d.StreamDigestStart }),
	bindField("Consumers", rules{Kept, Kept, Derived}, encodeConsumers, addNilError(decodeConsumers),
		func(l *Log, d *descriptor) (**Consumers, **groupstatepb.Consumers) { return &l.Consumers, &d.Consumers }),
}

// logField is a row of logFields.
type logField struct {
	name   string
	rules  rules
	encode func(*Log, *descriptor) // Overwrites the descriptor's field, and may reuse its memory.
	decode func(*Log, *descriptor) error
	copy   func(target, source *Log)
}

func bindField[Value, Stored any](
	name string, pathRules rules, encode func(*Value, *Stored), decode func(Stored) (Value, error),
	locate func(*Log, *descriptor) (*Value, *Stored),
) logField {
	unused := new(descriptor)
	return logField{
		name: name, rules: pathRules,
		encode: func(l *Log, d *descriptor) { encode(locate(l, d)) },
		decode: func(l *Log, d *descriptor) (err error) {
			value, stored := locate(l, d)
			if *value, err = decode(*stored); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		},
		copy: func(target, source *Log) {
			targetValue, _ := locate(target, unused)
			sourceValue, _ := locate(source, unused)
			*targetValue = *sourceValue
		},
	}
}

func bindInteger[T int64 | uint64](name string, pathRules rules, locate func(*Log, *descriptor) (*T, *T)) logField {
	return bindField(name, pathRules, func(value, stored *T) { *stored = *value }, func(stored T) (T, error) { return stored, nil }, locate)
}

func addNilError[Value, Stored any](decode func(Stored) Value) func(Stored) (Value, error) {
	return func(stored Stored) (Value, error) { return decode(stored), nil }
}

// GetRule returns the rule of the field of Log with fieldName, or 0 if it has none.
func (path CopyPath) GetRule(fieldName string) Rule {
	for _, field := range logFields {
		if field.name == fieldName {
			return field.rules[path]
		}
	}
	return 0
}

// CopyKeptFields sets the fields that path keeps to those of source.
func (l *Log) CopyKeptFields(path CopyPath, source *Log) { l.copyFields(path, Kept, source) }

// ResetFields clears the fields that path resets.
func (l *Log) ResetFields(path CopyPath) { l.copyFields(path, Reset, &Log{}) }

func (l *Log) copyFields(path CopyPath, rule Rule, source *Log) {
	for _, field := range logFields {
		if field.rules[path] == rule {
			field.copy(l, source)
		}
	}
}
