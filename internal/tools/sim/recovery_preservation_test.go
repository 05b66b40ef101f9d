package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

func (s *script) leadBothGroups(m *machine) {
	for isLeading := false; !isLeading; isLeading = s.findLeader(metadata.GroupID) == m && s.findLeader(scriptGroupID) == m {
		s.moveMetadataLeader(m)
		s.moveLeader(m)
		s.advance(50 * time.Millisecond)
	}
}

// leaveEntriesOnFollower lets a lead both groups, and calls propose. Only c writes the entries, and is then isolated.
func (s *script) leaveEntriesOnFollower(propose func()) {
	s.leadBothGroups(s.a)
	s.b.setIsolated(true)
	s.a.disk.isSyncStalled, s.a.disk.isStalled = true, true
	propose()
	s.advance(100 * time.Millisecond)
	s.a.stopNode(false)
	s.a.disk.isSyncStalled, s.a.disk.isStalled = false, false
	s.b.setIsolated(false)
	s.c.setIsolated(true)
	s.a.restartNode()
	s.waitForLeader(s.c)
	s.advance(3 * time.Second)
}

func (s *script) proposeAt(m *machine, command *metadatapb.Command) *answer {
	result, p := &answer{script: s}, m.process
	p.Post(func() { p.engine.ProposeMetadata(command, result.setResult) })
	return result
}

func makeCreation(name string) *metadatapb.Command {
	creation := &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{{Name: name, GroupId: scriptGroupID}}}
	return &metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: creation}}
}

func (m *machine) listOmittedChanges() []*fairlogv1.OmittedChange {
	return m.process.engine.ListOmittedChanges(m.process.metadata)
}

func (s *script) expectOmittedChange(survivor *machine, expected *fairlogv1.OmittedChange) {
	expected.Tenant = s.tenant.request.Name
	actual := survivor.listOmittedChanges()
	s.assertTrue(len(actual) == 1 && proto.Equal(actual[0], expected), "omitted changes = %v, expected %v", actual, expected)
}

func TestRecoveryOmitsAndListsTheDestructiveEntriesOfAFollower(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hasHold  bool
		propose  func(s *script)
		expected *fairlogv1.OmittedChange
	}{
		"deletion": {false, func(s *script) { s.proposeAt(s.a, makeDeletion(s.tenant)) }, &fairlogv1.OmittedChange{Deletion: true}},
		"trim":     {false, func(s *script) { s.trimAt(s.a, 2) }, &fairlogv1.OmittedChange{TrimOffset: 2}},
		"retention": {false, func(s *script) {
			s.updateTenantAt(s.a, &fairlogv1.UpdateTenantRequest{RetentionBytes: new(uint64(1))})
		}, &fairlogv1.OmittedChange{LowerRetention: true}},
		"release and deletion": {true, func(s *script) {
			s.updateTenantAt(s.a, &fairlogv1.UpdateTenantRequest{Hold: new(false)})
			s.proposeAt(s.a, makeDeletion(s.tenant))
		}, &fairlogv1.OmittedChange{HoldRelease: true, Deletion: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.updateTenantAt(s.a, &fairlogv1.UpdateTenantRequest{Hold: &c.hasHold}).expectSuccess()
				s.leaveEntriesOnFollower(func() { c.propose(s) })
				s.updateTenantAt(s.a, &fairlogv1.UpdateTenantRequest{Hold: new(true)}).expectSuccess()
				s.bucket.isDown = true // The list must outlast a restart during the recovery.
				s.loseAllButC()
				s.c.stopNode(false)
				s.c.restartNode()
				s.bucket.isDown = false
				s.appendRecords(1)
				s.expectReadable(0, 4)
				s.expectOmittedChange(s.c, c.expected)
			})
		})
	}
}

func TestRecoveryListsAnOmittedTrimDuringAnUpgrade(t *testing.T) {
	runScript(t, func(s *script) {
		s.leaveEntriesOnFollower(func() { s.trimAt(s.a, 2) })
		s.a.stopForGood()
		s.b.stopForGood()
		s.c.setFormatVersion(metadata.FormatVersion4)
		s.c.setIsolated(false)
		s.advance(2 * time.Second)
		s.metadata = s.c.process.metadata
		s.recoverLostGroups()
		s.advance(time.Second)
		s.expectOmittedChange(s.c, &fairlogv1.OmittedChange{TrimOffset: 2})
	})
}

// The tenant has moved to a group that another node rebuilds.
func TestRecoveryListsAnOmittedTrimOfAMovesSource(t *testing.T) {
	t.Parallel()
	for _, formatVersion := range []uint32{metadata.FormatVersion4, metadata.MaxFormatVersion} {
		t.Run(fmt.Sprint("formatVersion=", formatVersion), func(t *testing.T) {
			runMoveLoss(t, func(s *script) {
				s.recoversBesideDownNodes = true
				survivor := s.getTenantLeader()
				s.dropSelectedMessages(survivor, sourceGroupID, func(message *replica.Message) bool { return len(message.Entries) > 0 })
				s.trimAt(survivor, 2)
				s.advance(100 * time.Millisecond)
				survivor.setIsolated(true)
				s.dropSelectedMessages(survivor, sourceGroupID, func(*replica.Message) bool { return false })
				s.advance(3 * time.Second)
				s.loseMovedTenantsGroups(survivor)
				survivor.setFormatVersion(formatVersion)
				s.recoverGroupOn(survivor, sourceGroupID)
				s.expectOmittedChange(survivor, &fairlogv1.OmittedChange{TrimOffset: 2})
				survivor.setFormatVersion(metadata.MaxFormatVersion)
				s.recoverLostGroups()
				s.advance(5 * time.Second)
				s.expectRecoveredLog(0, 3)
			})
		})
	}
}

func TestRecoveryGivesAFollowersUncommittedTenantNoArchiveOfAnother(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.leaveEntriesOnFollower(func() { s.proposeAt(s.a, makeCreation("uncommitted")) })
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.appendRecords(3)
		s.advance(time.Second)
		s.loseAllButC()
		actual := s.metadata.GetTenantByName("uncommitted")
		s.assertTrue(actual != nil && actual.Id != s.tenant.id, "tenant = {%v}, expected another ID than %d", actual, s.tenant.id)
		s.expectRecoveredTenant()
	})
}

// startRecoveryFromBackup loses every disk, and starts a recovery from b, which is a backup of c.
func (s *script) startRecoveryFromBackup(b *backup) {
	s.a.eraseDisk()
	s.b.eraseDisk()
	s.c.rollBackDisk(b, true)
	s.c.isDamaged = false
	s.c.restartNode()
	s.metadata, s.tenant.hasDamagedArchive = s.c.process.metadata, true // The audit would select objects by the backup's epochs.
	s.startRecoveryFromC()
	s.tenant.hasDamagedArchive = false
}

// The backup precedes a recovery, and can have records that this recovery has discarded.
func TestRecoveryAdoptsTheArchivedEpochOfALostRecovery(t *testing.T) {
	t.Parallel()
	for _, sizeBytes := range []int{10, objectBytes} {
		for _, discarded := range []string{"nothing", "records", "trimmed records"} {
			t.Run(fmt.Sprintf("sizeBytes=%d,discarded=%s", sizeBytes, discarded), func(t *testing.T) {
				runArchiveScript(t, func(s *script) {
					s.archiveSegments(1)
					s.b.setIsolated(true)
					if s.bucket.isDown = true; discarded != "nothing" {
						s.appendRecords(2)
					}
					if discarded == "trimmed records" {
						s.trimAt(s.waitForLeader(s.b), s.tenant.endOffset).expectSuccess()
					}
					s.advance(3 * time.Second)
					old := s.c.takeBackup()
					s.b, s.c = s.c, s.b
					s.a.stopNode(false)
					s.b.stopNode(false)
					s.bucket.isDown = false
					s.loseAllButC()
					s.b, s.c = s.c, s.b
					for range 4 {
						s.store(s.newWrite(s.tenant, 1, sizeBytes))
					}
					s.waitForArchive()
					position := nodeapi.ReadRequest{Offset: s.tenant.endOffset, LogEpoch: metadata.GetLogEpoch(s.metadata.GetTenant(s.tenant.id)), MaxBytes: 1}
					s.startRecoveryFromBackup(old)
					s.appendRecords(1)
					s.expectReadable(0, position.Offset+1)
					s.readFrom(s.getTenantLeader(), position).expectSuccess()
					s.repeatAppends(nil)
				})
			})
		}
	}
}

// The bucket keeps the mark of a deletion that a recovery has lost or omitted.
func TestRecoveryAdoptsTheArchivedEpochOfARevivedTenant(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		mustSucceed(s.openBucketView().archive.MarkDeleted(s.tenant.id, 0))
		s.advance(3 * time.Second)
		old := s.c.takeBackup()
		s.recoverFromC()
		s.archiveSegments(1)
		s.waitForArchive()
		endOffset := s.tenant.endOffset
		s.startRecoveryFromBackup(old)
		s.appendRecords(1)
		s.expectReadable(0, endOffset+1)
	})
}

func TestDeletionMarkCoversTheEpochsOfItsTenantUntilItsRevival(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.recoverFromC()
		s.advance(3 * time.Second)
		old, a := s.c.takeBackup(), s.openBucketView().archive
		isErased := func(epoch uint64) bool {
			isErased, err := a.IsEpochErased(s.tenant.id, epoch)
			mustSucceed(err)
			return isErased
		}
		epoch := metadata.GetLogEpoch(s.metadata.GetTenant(s.tenant.id))
		s.proposeAt(s.a, &metadatapb.Command{Operation: &metadatapb.Command_DeleteTenant{DeleteTenant: &fairlogv1.DeleteTenantRequest{Name: s.tenant.request.Name}}}).expectSuccess()
		s.waitFor("the mark", func() bool { return isErased(epoch) })
		s.startRecoveryFromBackup(old)
		s.appendRecords(1)
		epoch = metadata.GetLogEpoch(s.metadata.GetTenant(s.tenant.id))
		s.assertTrue(!isErased(epoch), "the mark covers epoch %d, which follows the revival", epoch)
	})
}

func TestRevivalNarrowsAMarkThatCoversItsEpoch(t *testing.T) {
	for _, markedNextID := range []uint64{0, 1 << 50} { // Of an operator or format version 4, and of a history with a restore.
		t.Run(fmt.Sprint("markedNextID=", markedNextID), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.recoverFromC()
				s.advance(3 * time.Second)
				old, a := s.c.takeBackup(), s.openBucketView().archive
				isErased := func(epoch uint64) bool {
					isErased, err := a.IsEpochErased(s.tenant.id, epoch)
					mustSucceed(err)
					return isErased
				}
				deletedEpoch := metadata.GetLogEpoch(s.metadata.GetTenant(s.tenant.id))
				deletion := &metadatapb.Command_DeleteTenant{DeleteTenant: &fairlogv1.DeleteTenantRequest{Name: s.tenant.request.Name}}
				s.proposeAt(s.a, &metadatapb.Command{Operation: deletion}).expectSuccess()
				s.waitFor("the mark", func() bool { return isErased(deletedEpoch) })
				mustSucceed(a.MarkDeleted(s.tenant.id, markedNextID))
				s.startRecoveryFromBackup(old)
				s.appendRecords(1)
				revivedEpoch := metadata.GetLogEpoch(s.metadata.GetTenant(s.tenant.id))
				s.waitFor("a mark that excludes the revived epoch", func() bool { return !isErased(revivedEpoch) })
				s.assertTrue(isErased(deletedEpoch), "the mark excludes epoch %d, which precedes the deletion", deletedEpoch)
			})
		})
	}
}

// restoreEmptyTenant replaces s.tenant by one whose restore starts before interrupt, and ends after it.
func (s *script) restoreEmptyTenant(interrupt func()) {
	const tenantID = 1 << 40
	start := &metadatapb.StartRestore{NextId: 1 << 41, Tenant: &metadatapb.Tenant{
		Name: "restored", Weight: 1, KeyRetentionNs: int64(metadata.MinKeyRetention),
		Origin: &metadatapb.Origin{ArchiveId: "source", TenantId: tenantID, HashSecret: hashSecret[:], HashTenantId: tenantID},
	}}
	s.proposeAt(s.a, &metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: start}}).expectSuccess()
	interrupt()
	finish := &metadatapb.FinishRestore{TenantId: tenantID}
	s.proposeAt(s.a, &metadatapb.Command{Operation: &metadatapb.Command_FinishRestore{FinishRestore: finish}}).expectSuccess()
	s.tenant = &tenant{id: tenantID, request: &fairlogv1.CreateTenantRequest{Name: "restored"}}
	s.model.tenants, s.model.tenantsByID[tenantID] = append(s.model.tenants, s.tenant), s.tenant
	s.advance(3 * time.Second)
}

func TestRecoveryAdoptsTheArchivedEndOfARestore(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.restoreEmptyTenant(func() { s.isolateWithUncommittedAppends(s.c, 0) })
		s.appendRecords(3)
		s.advance(time.Second)
		s.recoverFromC()
		s.expectReadable(0, 4)
	})
}

// c has the restored log with a trim and later appends, but not the end of its restore. The bucket has that end, or nothing.
func TestRecoveryKeepsTheUnarchivedAppendsOfARestoredLog(t *testing.T) {
	t.Parallel()
	for _, isEndArchived := range []bool{false, true} {
		t.Run(fmt.Sprintf("isEndArchived=%t", isEndArchived), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.restoreEmptyTenant(func() {
					s.advance(3 * time.Second)
					s.moveMetadataLeader(s.a)
					s.moveLeader(s.a)
					s.dropGroupMessages(s.c, metadata.GroupID)
					s.dropRequests([]*machine{s.c}, peerpb.Request_GET_METADATA)
					s.bucket.isDown = !isEndArchived
				})
				s.appendRecords(3)
				s.trimAt(s.getTenantLeader(), 1).expectSuccess()
				s.advance(3 * time.Second)
				s.bucket.isDown = true
				s.appendRecords(2)
				s.advance(time.Second)
				s.assertTrue(metadata.IsRestoring(s.c.process.metadata.GetTenant(s.tenant.id)), "node C has the end of the restore")
				s.a.stopNode(false)
				s.b.stopNode(false)
				s.healNetwork()
				s.bucket.isDown = false
				s.recoverFromC()
				s.expectReadable(1, 6)
				s.repeatAppends(nil)
				actual := metadata.IsRestoreEndInferred(s.metadata.GetTenant(s.tenant.id))
				s.assertTrue(actual != isEndArchived, "IsRestoreEndInferred = %t, expected %t", actual, !isEndArchived)
			})
		})
	}
}

// No catalog names the lost epoch, whose ID exceeds the new one after two recoveries.
func TestErasureEndsBesideThePackOfALostEpoch(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.advance(3 * time.Second)
		old := s.c.takeBackup()
		for range 2 {
			s.recoverFromC()
			s.waitForArchive()
		}
		for range 20 { // Only a pack that the tenants share needs a copy.
			s.store(s.newWrite(deleted, 1, 10))
			s.appendRecords(1)
			s.advance(archiveInterval / 4)
		}
		s.waitForArchive()
		mustSucceed(s.openBucketView().archive.DeleteObjects([]string{"catalogs/" + s.listObjects("catalogs/")[0]}))
		s.model.recoveries.restorableAppends = nil
		s.startRecoveryFromBackup(old)
		s.advance(time.Second)
		lostEpoch, epoch := s.openBucketView().packed[deleted.id][0].LogEpoch, metadata.GetLogEpoch(s.metadata.GetTenant(deleted.id))
		s.assertTrue(lostEpoch > epoch, "the pack has epoch %d, expected more than %d", lostEpoch, epoch)
		s.deleteTenant(deleted, nil)
		s.advance(time.Second)
		s.waitForArchive()
		s.assertTrue(len(s.openBucketView().packed[deleted.id]) == 0, "a pack has the deleted tenant")
	})
}

func TestRecoveryReadsOneLargeSegmentAtATime(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts, sizes.archive = 8, []int{3}, archiver.Options{Interval: archiveInterval, MemoryBytes: 8 * objectBytes}
	runScriptWith(t, sizes, func(s *script) {
		var tenants []*tenant
		for groupID := range sizes.groupCount {
			tenants = append(tenants, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: uint32(groupID + 1)}))
		}
		s.advance(3 * time.Second)
		s.c.setIsolated(true)
		for _, imported := range tenants {
			s.store(s.newWrite(imported, 4, objectBytes))
		}
		s.advance(3 * time.Second)
		s.a.stopNode(false)
		s.b.stopNode(false)
		s.advance(time.Second)
		s.bucket.peakDownloadBytes = 0
		s.bucket.refusesPuts = true // An upload verifies its object.
		s.loseAllButC()
		s.bucket.refusesPuts = false
		isRecovering := slices.ContainsFunc(s.metadata.GetGroups(), func(group *metadatapb.Group) bool { return group.Recovery != nil })
		actual := s.bucket.peakDownloadBytes
		s.assertTrue(!isRecovering && actual > 0 && actual < 5*objectBytes, "isRecovering = %t, peakDownloadBytes = %d, expected one append", isRecovering, actual)
	})
}
