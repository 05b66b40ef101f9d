package groupstate

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

func TestCreatedLogIsFoundAfterEveryKindOfCommand(t *testing.T) {
	var b Batch
	lookalike := b.CreateLog(1000, 1000, Active)
	envelope := &record.Append{Key: lookalike, RecordCount: 1, BodyBytes: uint32(1 + len(lookalike))}
	boundary := logstore.Boundary{Offset: 300, Byte: 301, PreviousCommitTime: 302}
	progress, log := Progress{End: boundary, KeyTime: 303}, &Log{Start: boundary, Archive: &Archive{}, LastTime: 304}
	log.AssumeCommitTimes(305)
	for _, command := range []Batch{
		b.CreateLog(5, 1000, Active), b.AppendRecords(500, envelope, [][]byte{lookalike}), b.StageChunk(500, lookalike),
		b.Publish(500, 501, envelope), b.AbortUpload(500), b.Fence(500, lookalike, 501), b.Trim(500, boundary), b.SetHorizon(500, 501),
		b.RecordDeletion(500), b.SetEpochAlias(500, 501), b.SetCreationTerm(500),
		b.Seal(500), b.DropLog(500), b.RequireMetadata(500), b.ImportKeys(500, lookalike), b.ChangeMetadata(lookalike),
		b.EndImport(500, Move, log, 3), b.EndImport(500, Move, log, 4),
		b.SetElapsed(500), b.DateHorizon(500, 501, 502), b.AddSegment(500, SegmentID{Sequence: 501}, progress),
		b.AddPack(500, progress), b.Evict(500, boundary), b.SetKeyHasher(500, &keyindex.TenantHasher{}),
		b.CutTime(500, 501, 502), b.CorrectAges(AgeCorrection{500, 501, 502}),
	} {
		var actual Creations
		if actual.AddEntry(command.SetCreationTerm(8).CreateLog(7, 6, Active)); actual != (Creations{MaxLogID: 7, Term: 8}) {
			t.Errorf("creations after a command of kind %d = %+v, expected log ID 7 and term 8", command[0], actual)
		}
		if actual, expected := FindLastCommitTime(command.Fence(7, lookalike, 900)), int64(900); actual != expected {
			t.Errorf("commit time after a command of kind %d = %d, expected %d", command[0], actual, expected)
		}
	}
}
