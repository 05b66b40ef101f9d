// Package lifecycle_test sends every field of a groupstate.Log through every operation that stores or copies a log.
package lifecycle_test

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	logID     = 1000
	archiveID = "0123456789abcdef"
)

// format3Fields never grows: the encodings of format version 3 have no later field.
var format3Fields = []string{
	"TenantID", "KeyHasher", "Phase", "Start", "EndOffset", "EndByte", "FirstTime", "LastTime", "KeyHorizon", "KeyHorizonDate",
	"Timeline", "Archive", "FirstEpochAlias",
}

// fieldValues has values of fields of a Log, by name.
type fieldValues map[string]any

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fillValue gives each number in value, exported or not, the next value of counter.
func fillValue(value reflect.Value, counter *int64) {
	value = reflect.NewAt(value.Type(), unsafe.Pointer(value.UnsafeAddr())).Elem()
	*counter += 1001
	switch kind := value.Kind(); {
	case value.CanInt():
		value.SetInt(*counter)
	case value.CanUint():
		value.SetUint(uint64(*counter))
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.String:
		value.SetString(fmt.Sprint(*counter))
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), counter)
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), counter)
		}
	case kind == reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		fillValue(key, counter)
		fillValue(element, counter)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for index := range value.Len() {
			fillValue(value.Index(index), counter)
		}
	default:
		panic(fmt.Sprintf("fillValue does not support the type %v", value.Type()))
	}
}

// newFilledLog returns a sealed, detached log with a distinct value in every field that formatVersion has.
func newFilledLog(formatVersion uint32) *groupstate.Log {
	log, counter := new(groupstate.Log), int64(0)
	for _, field := range reflect.VisibleFields(reflect.TypeFor[groupstate.Log]()) {
		if formatVersion >= groupstate.DescriptorFormatVersion || slices.Contains(format3Fields, field.Name) {
			fillValue(reflect.ValueOf(log).Elem().FieldByIndex(field.Index), &counter)
		}
	}
	log.Phase = groupstate.Sealed
	return log
}

// newTrimmedLog is newFilledLog for a path that also copies appends. The log has none.
func newTrimmedLog(formatVersion uint32) *groupstate.Log {
	log := newFilledLog(formatVersion)
	log.Start.Offset, log.Start.Byte = log.EndOffset, log.EndByte
	log.Archive.LocalStart = log.Start
	log.Timeline = groupstate.Timeline{Cuts: log.Timeline.Cuts}
	log.AssumeCommitTimes(-int64(time.Hour))
	return log
}

func runForFormatVersions(t *testing.T, test func(t *testing.T, formatVersion uint32)) {
	for formatVersion := metadata.MinFormatVersion; formatVersion <= metadata.MaxFormatVersion; formatVersion++ {
		t.Run(fmt.Sprint("format version ", formatVersion), func(t *testing.T) { test(t, formatVersion) })
	}
}

// checkFields compares each field of actual with the result of getExpected for that field of source.
func checkFields(t *testing.T, subject string, source, actual *groupstate.Log, getExpected func(name string, value reflect.Value) any) {
	t.Helper()
	for _, field := range reflect.VisibleFields(reflect.TypeFor[groupstate.Log]()) {
		expected := getExpected(field.Name, reflect.ValueOf(source).Elem().FieldByIndex(field.Index))
		if actual := reflect.ValueOf(actual).Elem().FieldByIndex(field.Index).Interface(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: %s = %+v, expected %+v", subject, field.Name, actual, expected)
		}
	}
}

func checkAllKept(t *testing.T, subject string, source, actual *groupstate.Log) {
	t.Helper()
	checkFields(t, subject, source, actual, func(_ string, value reflect.Value) any { return value.Interface() })
}

// checkRules checks actual against the rules of path. derived has the expected value of each derived field. Every
// other value in it is expected too, so that a changed rule fails the test.
func checkRules(t *testing.T, path groupstate.CopyPath, source, actual *groupstate.Log, derived fieldValues) {
	t.Helper()
	checkFields(t, "copy", source, actual, func(name string, value reflect.Value) any {
		expected, isListed := derived[name]
		switch rule := path.GetRule(name); {
		case isListed:
			return expected
		case rule == groupstate.Kept:
			return value.Interface()
		case rule == groupstate.Reset:
			return reflect.Zero(value.Type()).Interface()
		case rule == groupstate.Derived:
			t.Errorf("%s is derived, and the test has no expected value for it", name)
		default:
			t.Errorf("%s has no rule in groupstate.logFields", name)
		}
		return nil
	})
}

func newState(log *groupstate.Log, elapsed int64) *groupstate.State {
	state := groupstate.New()
	state.Elapsed = elapsed
	state.AttachLog(logID, &groupstate.DetachedLog{Log: *log})
	return state
}

func TestCheckpointKeepsEveryField(t *testing.T) {
	source := newFilledLog(metadata.MaxFormatVersion)
	state := newState(source, 77)
	state.Logs[logID-1], state.Logs[logID+1] = source, &groupstate.Log{} // The encoder reuses the previous log's message.
	decoded := must(groupstate.Decode(state.Encode()))
	checkAllKept(t, "log", source, &decoded.DetachLog(logID).Log)
	checkAllKept(t, "empty log", &groupstate.Log{}, decoded.Logs[logID+1])

	retained, decodedRetained := groupstate.RetainedLogs{logID: state.DetachLog(logID)}, groupstate.RetainedLogs{}
	retained[logID].MetadataVersion = 5
	retained[logID].MeasureAge(100)
	if err := decodedRetained.Decode(retained.Encode()); err != nil || !reflect.DeepEqual(decodedRetained, retained) {
		t.Errorf("retained log = %+v, error = %v, expected %+v", decodedRetained[logID], err, retained[logID])
	}
	checkAllKept(t, "retained log", source, &decodedRetained[logID].Log)
}

func TestPeersReceiveEveryField(t *testing.T) {
	runForFormatVersions(t, func(t *testing.T, formatVersion uint32) {
		source := newFilledLog(formatVersion)
		state := newState(source, 77)
		checkAllKept(t, "snapshot", source, &must(groupstate.Decode(state.EncodeForPeer(formatVersion))).DetachLog(logID).Log)
		checkAllKept(t, "response", source, must(groupstate.DecodeLog(source.Encode(formatVersion))))

		sources := groupstate.RetainedLogs{}
		if err := sources.Decode(groupstate.RetainedLogs{logID: state.DetachLog(logID)}.EncodeForPeer(formatVersion)); err != nil {
			t.Fatal(err)
		}
		otherGroup := groupstate.New()
		otherGroup.Elapsed = 99999
		otherGroup.AttachLog(logID, sources[logID])
		checkAllKept(t, "retained log", source, &otherGroup.DetachLog(logID).Log)
	})
}

// setDerivedFields gives tenant an origin and an alias that differ from those of any source, and returns the fields
// that a log gets from tenant.
func setDerivedFields(tenant *metadatapb.Tenant) fieldValues {
	tenant.FirstEpochAlias = 7
	tenant.Origin = &metadatapb.Origin{HashSecret: []byte("0123456789abcdef"), HashTenantId: 8}
	return fieldValues{"TenantID": tenant.Id, "FirstEpochAlias": tenant.FirstEpochAlias, "KeyHasher": metadata.NewKeyHasher(tenant)}
}

// importLog runs an import that skips to the end of source, and returns the detached result and its derived fields.
func importLog(t *testing.T, path groupstate.CopyPath, source *groupstate.Log, formatVersion uint32) (*groupstate.Log, fieldValues) {
	f, cluster := leadertest.New(t), leadertest.NewCluster(t)
	cluster.FormatVersion = formatVersion
	if f.Metadata.Restore(cluster); f.Metadata.GetFormatVersion() != formatVersion {
		t.Fatalf("format version = %d, expected %d", f.Metadata.GetFormatVersion(), formatVersion)
	}
	f.ChangeMetadata(leadertest.MakeTenantCreation("a", leadertest.GroupID))
	tenant := f.Metadata.GetTenantByName("a")
	derived := setDerivedFields(tenant)
	tenant.TargetLogId = logID
	target := f.Leadership.OpenImport(tenant)
	end := logstore.Boundary{Offset: source.EndOffset, Byte: source.Start.Byte, PreviousCommitTime: source.Start.PreviousCommitTime}
	f.Loop.Post(func() { target.SkipTo(end, func(bool) { target.Activate(path, source, func(bool) {}) }) })
	f.Commit()
	derived["EndOffset"], derived["EndByte"], derived["Phase"] = end.Offset, end.Byte, groupstate.Active
	return &f.State.DetachLog(logID).Log, derived
}

func TestMoveFollowsTheRuleOfEveryField(t *testing.T) {
	runForFormatVersions(t, func(t *testing.T, formatVersion uint32) {
		source := newTrimmedLog(formatVersion)
		source.Start = newFilledLog(formatVersion).Start // The appends from there on are evicted.
		source.Start.Byte = source.EndByte
		source.Timeline = newFilledLog(formatVersion).Timeline
		actual, derived := importLog(t, groupstate.Move, must(groupstate.DecodeLog(source.Encode(formatVersion))), formatVersion)
		checkRules(t, groupstate.Move, source, actual, derived)
	})
}

// archiveLog uploads a segment for each of formatVersions. Only the last has source; the others have an empty log.
func archiveLog(t *testing.T, tenant *metadatapb.Tenant, source *groupstate.Log, formatVersions ...uint32) *archive.Archive {
	bucket := new(objectstore.Memory)
	if err := archive.Create(bucket, archiveID); err != nil {
		t.Fatal(err)
	}
	chain := archive.Chain{Archive: archive.Open(bucket, archiveID, 1), TenantID: tenant.Id}
	for index, formatVersion := range formatVersions {
		log := &groupstate.Log{}
		if index == len(formatVersions)-1 {
			log = source
		}
		part := &archivepb.Part{TenantId: tenant.Id, LogEpoch: 1, EndOffset: log.EndOffset}
		part.Log, part.Ages = log.EncodeForArchive(formatVersion)
		id := groupstate.SegmentID{LogEpoch: 1, Sequence: uint64(index + 1)}
		must(chain.PutSegment(id, new(archive.Builder), part, log.Start))
		chain.Head = id
	}
	return chain.Archive
}

func TestRestoreFollowsTheRuleOfEveryField(t *testing.T) {
	runForFormatVersions(t, func(t *testing.T, archivedVersion uint32) {
		runForFormatVersions(t, func(t *testing.T, targetVersion uint32) {
			source, tenant := newTrimmedLog(min(archivedVersion, targetVersion)), &metadatapb.Tenant{Id: 7}
			history := must(archiveLog(t, tenant, source, metadata.MinFormatVersion, archivedVersion).FindHistory(tenant, nil))
			request := must(groupstate.DecodeLog(history.Log.Encode(targetVersion)))
			request.Archive, request.KeyHasher = source.Archive, source.KeyHasher // A client cannot set them.
			actual, derived := importLog(t, groupstate.Restore, request, targetVersion)
			derived["Archive"] = (*groupstate.Archive)(nil)
			checkRules(t, groupstate.Restore, source, actual, derived)
		})
	})
}

// chainReader is a recovery.Archive with segments that have no blocks, and without packs.
type chainReader struct {
	recovery.Archive
	stored *archive.Archive
}

func (r chainReader) FindChainedLog(tenant *metadatapb.Tenant, _ groupstate.SegmentID, done func(*groupstate.Log, error)) {
	done(r.stored.FindChainedLog(tenant))
}

func (r chainReader) ReadSegmentKeys(tenant *metadatapb.Tenant, log *groupstate.Log, query archive.SegmentQuery, done func(archive.SegmentKeys, error)) {
	done(r.stored.ReadSegmentKeys(tenant, log, query))
}

func (chainReader) ListPackedParts(_ []*metadatapb.Tenant, done func(map[uint64][]archive.Part, error)) {
	done(nil, nil)
}

func (chainReader) FindPackedLog(_ *metadatapb.Tenant, _ []archive.Part, _ groupstate.Progress, done func(*archive.PackedLog, error)) {
	done(nil, nil)
}

// salvageLog returns the detached log of tenant after the recovery of a survivor with state.
func salvageLog(t *testing.T, state *groupstate.State, tenant *metadatapb.Tenant, stored recovery.Archive) *groupstate.Log {
	loop, random := eventloop.NewManual(), rand.New(rand.NewPCG(1, 2))
	store := must(storage.Open(storage.Options{
		Loop: loop, FS: vfs.NewMemory(random), Directory: "/data", NodeID: 1, Random: random,
		Logger: slog.New(slog.DiscardHandler), OnFatal: func(err error) { t.Fatal(err) }, SegmentBytes: 1 << 20,
	}))
	if log := state.Logs[logID]; log != nil {
		store.Shards[0].Logs.SkipTo(logID, log.Start)
	}
	salvage := recovery.Salvage{
		Indexes: &groupstate.Indexes{Logs: store.Shards[0].Logs, Keys: store.Shards[0].Keys}, State: state, Archive: stored,
		Tenants: []*metadatapb.Tenant{tenant}, GetTenant: func(uint64) *metadatapb.Tenant { return tenant },
		CommittedOffsets: map[uint64]uint64{}, GetKeyExpiryTime: func(uint64) int64 { return 0 },
	}
	err := errors.New("the salvage has not ended")
	salvage.Run(func(result error) { err = result })
	if loop.RunUntilIdle(); err != nil {
		t.Fatal(err)
	}
	return &state.DetachLog(logID).Log
}

// getDataFields returns the fields that a recovery derives from the records, keys and ages that it finds.
func getDataFields(source *groupstate.Log) fieldValues {
	return fieldValues{
		"Phase": groupstate.Active, "Start": source.Start, "EndOffset": source.EndOffset, "EndByte": source.EndByte,
		"FirstTime": source.FirstTime, "LastTime": source.LastTime, "KeyHorizon": source.KeyHorizon,
		"KeyHorizonDate": source.KeyHorizonDate, "Timeline": source.Timeline, "ExpiryLimit": source.ExpiryLimit,
		"Consumers": source.Consumers, "StreamDigestStart": source.StreamDigestStart,
	}
}

func TestRecoveryFromASurvivorFollowsTheRuleOfEveryField(t *testing.T) {
	source := newTrimmedLog(metadata.MaxFormatVersion)
	actual := salvageLog(t, newState(source, 77), &metadatapb.Tenant{Id: source.TenantID, LogId: logID}, nil)
	derived, expectedArchive := getDataFields(source), *source.Archive
	expectedArchive.Uploaded, expectedArchive.FenceTime = expectedArchive.Chained, source.LastTime
	derived["TenantID"], derived["KeyHasher"], derived["FirstEpochAlias"] = source.TenantID, source.KeyHasher, source.FirstEpochAlias
	derived["Archive"] = &expectedArchive
	checkRules(t, groupstate.Recovery, source, actual, derived)
}

func TestRecoveryFromTheArchiveFollowsTheRuleOfEveryField(t *testing.T) {
	runForFormatVersions(t, func(t *testing.T, formatVersion uint32) {
		source, tenant, state := newTrimmedLog(formatVersion), &metadatapb.Tenant{Id: 7, LogId: logID}, groupstate.New()
		derived := getDataFields(source)
		maps.Copy(derived, setDerivedFields(tenant))
		state.Elapsed = 77
		actual := salvageLog(t, state, tenant, chainReader{stored: archiveLog(t, tenant, source, metadata.MinFormatVersion, formatVersion)})
		progress := groupstate.Progress{End: source.Start}
		derived["Archive"] = &groupstate.Archive{
			Head: groupstate.SegmentID{LogEpoch: 1, Sequence: 2}, Chained: progress, Uploaded: progress, LocalStart: source.Start, FenceTime: source.LastTime,
		}
		checkRules(t, groupstate.Recovery, source, actual, derived)
	})
}

// The target of a move, and a follower that a later leader refills, can have metadata from before the raise.
func TestNodeWithStaleMetadataKeepsConsumers(t *testing.T) {
	const staleVersion = metadata.FormatVersion3
	source := newTrimmedLog(metadata.MaxFormatVersion)
	state := newState(source, 77)
	checkAllKept(t, "snapshot", source, &must(groupstate.Decode(state.EncodeForPeer(staleVersion))).DetachLog(logID).Log)
	checkAllKept(t, "response", source, must(groupstate.DecodeLog(source.Encode(staleVersion))))
	actual, derived := importLog(t, groupstate.Move, source, staleVersion)
	checkRules(t, groupstate.Move, source, actual, derived)
}

func TestRecoveryKeepsTheLaterConsumers(t *testing.T) {
	for _, isArchiveLater := range []bool{false, true} {
		survivor, archived := newTrimmedLog(metadata.MaxFormatVersion), newTrimmedLog(metadata.MaxFormatVersion)
		later := survivor
		if survivor.Archive = nil; isArchiveLater {
			later = archived
		}
		// The other copy has the later append or fence, which does not date its consumers.
		later.Consumers, later.LastTime = later.Consumers.ApplyChange(groupstate.Consumer{Name: "new", Generation: 1}, later.Consumers.CommitTime+1), later.LastTime-1
		tenant := &metadatapb.Tenant{Id: survivor.TenantID, LogId: logID}
		actual := salvageLog(t, newState(survivor, 77), tenant, chainReader{stored: archiveLog(t, tenant, archived, metadata.MaxFormatVersion)})
		if !reflect.DeepEqual(actual.Consumers, later.Consumers) {
			t.Errorf("with isArchiveLater=%t, consumers = %+v, expected %+v", isArchiveLater, actual.Consumers, later.Consumers)
		}
	}
}
