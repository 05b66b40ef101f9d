package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// continueInCopy restarts all nodes with another URL, whose bucket lacks the object with name. It returns that object.
func (s *script) continueInCopy(name string) []byte {
	return s.continueInChangedCopy(name, func([]byte) { mustSucceed(s.bucket.Delete(name)) })
}

// continueInChangedCopy is continueInCopy with a call of change in place of the deletion.
func (s *script) continueInChangedCopy(name string, change func(object []byte)) []byte {
	for _, m := range s.machines {
		m.stopNode(false)
	}
	object, err := s.bucket.GetSuffix(name, 1<<20)
	mustSucceed(err)
	change(slices.Clone(object))
	s.settings.archive.URL, s.tenant.hasDamagedArchive = "copy", true // The audit would report the missing object.
	for _, m := range s.machines {
		m.restartNode()
	}
	s.advance(5 * time.Second)
	return object
}

func (s *script) expectCompleteRestore() {
	s.waitForArchive()
	s.tenant.hasDamagedArchive = false
	restored, _ := s.openBucketView().restoreTenant(s.tenant)
	s.assertTrue(restored.EndOffset == s.tenant.endOffset, "a restore at lag 0 ends at offset %d, expected %d", restored.EndOffset, s.tenant.endOffset)
}

func TestPackThatACopyOfTheBucketLacksIsUploadedAgain(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.appendRecords(1)
		s.waitForArchive()
		parts := s.openBucketView().packed[s.tenant.id]
		for _, part := range parts {
			if part.EndOffset == s.tenant.endOffset {
				s.continueInCopy(s.metadata.GetArchiveID() + "/" + part.ObjectName)
			}
		}
		s.assertTrue(s.settings.archive.URL != "", "no pack has the last append")
		s.expectCompleteRestore()
	})
}

func TestSegmentThatACopyOfTheBucketLacksCountsAsLag(t *testing.T) {
	t.Parallel()
	for description, index := range map[string]int{"head": 0, "middle": 20} {
		t.Run(description, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				for range 40 {
					s.archiveSegments(1)
				}
				s.waitForArchive()
				archivedAt := s.now
				name := fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, s.listSegments(s.tenant)[index])
				object := s.continueInCopy(name)
				s.assertTrue(s.getArchiveLag() >= s.now-archivedAt, "lag = %v, expected at least %v", s.getArchiveLag(), s.now-archivedAt)
				mustSucceed(s.bucket.Memory.Put(name, object))
				s.expectCompleteRestore()
				segmentCount := len(s.listSegments(s.tenant))
				s.restartAllNodes()
				s.assertTrue(len(s.listSegments(s.tenant)) == segmentCount && s.getArchiveLag() == 0,
					"%d segments and lag %v after a restart, expected %d and 0", len(s.listSegments(s.tenant)), s.getArchiveLag(), segmentCount)
			})
		})
	}
}

func TestSegmentThatACopyOfTheBucketLacksStopsUploadsOnlyUntilItsExpiry(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		oldestNames := s.listSegments(s.tenant)
		s.skipIdleTime(2 * time.Hour)
		s.archiveSegments(2)
		s.waitForArchive()
		s.continueInCopy(fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, oldestNames[0]))
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.skipIdleTime(26 * time.Hour)
		s.appendRecords(1)
		s.expectCompleteRestore()
	})
}

// continueInDamagedCopy is continueInCopy with the result of damage in place of the tenant's segment at index, from the newest.
func (s *script) continueInDamagedCopy(index int, damage func(object []byte) []byte) (repair func()) {
	name := fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, s.listSegments(s.tenant)[index])
	object := s.continueInChangedCopy(name, func(object []byte) { mustSucceed(s.bucket.Memory.Put(name, damage(object))) })
	s.advance(5 * time.Second)
	return func() { mustSucceed(s.bucket.Memory.Put(name, object)) }
}

func (s *script) getLocalStartOffset() uint64 {
	logID := s.metadata.GetTenant(s.tenant.id).LogId
	return s.getTenantLeader().process.engine.GetGroupState(scriptGroupID).Logs[logID].GetLocalStart().Offset
}

func TestReplicasKeepTheAppendsOfASegmentThatIsDamagedInACopyOfTheBucket(t *testing.T) {
	t.Parallel()
	for description, damage := range map[string]func([]byte) []byte{
		"truncated":     func(object []byte) []byte { return object[:len(object)/2] },
		"zeroed range":  func(object []byte) []byte { clear(object[20:60]); return object },
		"missing range": func(object []byte) []byte { return slices.Delete(object, 20, 60) },
	} {
		t.Run(description, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(2)
				localAge := s.settings.archive.LocalAge
				s.settings.archive.LocalAge = time.Hour
				s.restartAllNodes()
				damagedOffset := s.tenant.endOffset
				for range 3 {
					s.submitTo(s.getTenantLeader(), s.newWrite(s.tenant, 1, objectBytes)).expectSuccess()
					s.waitForArchive()
				}
				s.settings.archive.LocalAge = localAge
				repair := s.continueInDamagedCopy(2, damage)
				s.assertTrue(s.getArchiveLag() > 0 && s.getLocalStartOffset() <= damagedOffset,
					"lag = %v and local start = %d, expected a lag and at most %d", s.getArchiveLag(), s.getLocalStartOffset(), damagedOffset)
				repair()
				s.expectCompleteRestore()
			})
		})
	}
}

func TestUploadsAndEvictionsDoNotWaitForTheVerificationOfEvictedSegments(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(3)
		repair := s.continueInDamagedCopy(1, func(object []byte) []byte { return object[:1] })
		s.submitTo(s.getTenantLeader(), s.newWrite(s.tenant, 1, objectBytes)).expectSuccess()
		s.waitFor("the eviction", func() bool { return s.getLocalStartOffset() == s.tenant.endOffset })
		s.assertTrue(s.getArchiveLag() > 0, "lag = 0 with a damaged segment")
		repair()
		s.expectCompleteRestore()
	})
}

func TestRecoveryWaitsWhileItsBucketLacksTheLocation(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		name := fmt.Sprintf("%s/locations/%016x", s.metadata.GetArchiveID(), s.metadata.GetArchiveLocation().GetNonce())
		object, err := s.bucket.GetSuffix(name, 1<<20)
		mustSucceed(err)
		mustSucceed(s.bucket.Delete(name))
		s.loseAllButC()
		s.advance(3 * time.Second)
		s.assertTrue(s.metadata.GetGroup(scriptGroupID).Recovery != nil, "the recovery has used a bucket without %s", name)
		mustSucceed(s.bucket.Memory.Put(name, object))
		s.appendRecords(1)
	})
}

// changeURLWithoutC restarts machines with another URL while c is isolated. It then leaves the shared bucket as the old
// one would be, without the new location.
func (s *script) changeURLWithoutC(machines ...*machine) (restoreLocation func()) {
	s.archiveSegments(1)
	s.isolateWithUncommittedAppends(s.c, 0)
	s.settings.archive.URL = "copy"
	for _, m := range machines {
		m.stopNode(false)
	}
	for _, m := range machines {
		m.restartNode()
	}
	oldNonce := s.metadata.GetArchiveLocation().GetNonce()
	s.waitFor("the new location", func() bool { return s.metadata.GetArchiveLocation().GetNonce() != oldNonce })
	restoreLocation = s.damageObject(fmt.Sprintf("%s/locations/%016x", s.metadata.GetArchiveID(), s.metadata.GetArchiveLocation().GetNonce()), true)
	for _, m := range machines {
		m.stopNode(false)
	}
	s.advance(time.Second)
	return restoreLocation
}

func TestRecoveryWaitsAfterARollingChangeOfTheURLThatTheSurvivorHasMissed(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		restoreLocation := s.changeURLWithoutC(s.a)
		s.settings.archive.URL = ""
		s.loseAllButC()
		s.advance(3 * time.Second)
		s.assertTrue(s.metadata.GetGroup(scriptGroupID).Recovery != nil, "the recovery has used the old bucket")
		restoreLocation()
		s.confirmCopy()
		s.appendRecords(1)
	})
}

// confirmCopy requires that the recovery of c waits for the operator, and creates the object that its status names.
func (s *script) confirmCopy() {
	s.advance(10 * time.Second)
	problems := fmt.Sprint(s.c.process.engine.GetReport().Problems)
	name := regexp.MustCompile(`\S+/completions/\w+`).FindString(problems)
	s.assertTrue(name != "", "problems = %s, expected a recovery that waits for an object in completions/", problems)
	s.expectProblem(s.c, "recovery_waiting", name)
	mustSucceed(s.bucket.Memory.Put(name, nil))
}

// restartWithURL restarts machines with url, and requires that one of them announces it.
func (s *script) restartWithURL(url string, machines ...*machine) {
	oldNonce := s.metadata.GetArchiveLocation().GetNonce()
	s.settings.archive.URL = url
	for _, m := range machines {
		m.stopNode(false)
	}
	for _, m := range machines {
		m.restartNode()
	}
	s.advance(5 * time.Second)
	s.assertTrue(s.metadata.GetArchiveLocation().GetNonce() != oldNonce, "no node has announced the URL %q", url)
}

func TestRecoveryIgnoresAVerificationAtAnotherURL(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.restartWithURL("copy", s.a, s.b)
		s.waitForArchive()
		s.loseAllButC()
		s.confirmCopy()
		s.appendRecords(1)
	})
}

func TestRecoveryIgnoresTheRecordOfAnEarlierChangeOfTheURL(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		for _, url := range []string{"first copy", "second copy"} {
			s.restartWithURL(url, s.listMachines()...)
			mustSucceed(s.openBucketView().archive.PutURLChange(s.metadata.GetArchiveLocation()))
		}
		s.waitForArchive()
		s.loseAllButC()
		s.appendRecords(1)
	})
}

func TestNodeAnnouncesItsURLAgainAfterACopyOfAMissingLocation(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		expected := s.metadata.GetArchiveLocation().UrlHash
		s.changeURLWithoutC(s.a)()
		s.c.setIsolated(false)
		s.waitFor("a location with the URL of b", func() bool { return s.b.process.metadata.GetArchiveLocation().UrlHash == expected })
	})
}

func TestFirstUploadAfterAChangeOfTheURLNeedsNoVerification(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		unwritten := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.archiveSegments(1)
		s.restartWithURL("copy", s.listMachines()...)
		s.waitForArchive()
		leader := s.getTenantLeader()
		s.submitTo(leader, s.newWrite(unwritten, 1, 10)).expectSuccess()
		for range 3000 {
			s.advance(time.Millisecond)
			for _, problem := range leader.process.engine.GetReport().Problems {
				s.assertTrue(problem.Kind != "archive_lagging", "problem = {%v}, expected none of its kind", problem)
			}
		}
		s.assertTrue(len(s.listSegments(unwritten)) == 1, "segments = %q, expected 1", s.listSegments(unwritten))
	})
}

// restartRecoveryWithNewURL gives c the URL that its recovery has waited for, with the default archive interval.
func (s *script) restartRecoveryWithNewURL() {
	restoreLocation := s.changeURLWithoutC(s.a)
	s.settings.archive.URL = ""
	s.loseAllButC()
	s.advance(3 * time.Second)
	oldNonce := s.c.process.metadata.GetArchiveLocation().GetNonce()
	s.c.stopNode(false)
	restoreLocation()
	s.settings.archive.URL, s.settings.archive.Interval = "copy", 15*time.Second
	s.c.restartNode()
	s.advance(20 * time.Second)
	s.assertTrue(s.c.process.metadata.GetArchiveLocation().GetNonce() != oldNonce, "the recovering node has not announced its URL")
}

func TestWaitingRecoveryDoesNotPostponeTheAnnouncementOfItsURL(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.restartRecoveryWithNewURL()
		s.settings.archive.Interval = archiveInterval
		s.confirmCopy()
		s.appendRecords(1)
	})
}

func TestRecoveryAfterASimultaneousChangeOfTheURLAcceptsTheCompleteCopy(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: scriptGroupID})
		s.archiveSegments(1)
		for _, m := range s.machines {
			m.stopNode(false)
		}
		s.settings.archive.URL = "copy"
		for _, m := range s.machines {
			m.restartNode()
		}
		s.advance(5 * time.Second)
		s.waitForArchive()
		s.loseAllButC()
		s.advance(10 * time.Second)
		s.assertTrue(s.c.process.metadata.GetGroup(scriptGroupID).Recovery == nil, "the recovery waits in a verified copy")
	})
}

// The survivor cannot tell this from a repetition of a lost change, before which the old bucket has grown.
func TestRecoveryIgnoresTheVerificationOfAMissedChangeOfTheURL(t *testing.T) {
	t.Parallel()
	for _, isAbandoned := range []bool{false, true} {
		t.Run(fmt.Sprintf("isAbandoned=%t", isAbandoned), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: scriptGroupID})
				s.changeURLWithoutC(s.a, s.b)()
				s.a.restartNode()
				s.b.restartNode()
				s.advance(10 * time.Second)
				if isAbandoned {
					later := s.a.process.metadata.GetArchiveLocation().CloneVT()
					later.Nonce++
					mustSucceed(s.openBucketView().archive.PutURLChange(later))
				}
				s.c.stopNode(false)
				s.c.restartNode()
				s.loseAllButC()
				s.confirmCopy()
				s.appendRecords(1)
				name, err := s.openBucketView().archive.FindAbandonment()
				s.assertTrue(name == "" && err == nil, "FindAbandonment = %q, %v in the current bucket, expected no record", name, err)
			})
		})
	}
}

// recoverInOutdatedCopy starts the recovery of c with another URL, whose bucket lacks the segment that c has missed.
func (s *script) recoverInOutdatedCopy() (copySegment func()) {
	s.archiveSegments(1)
	s.isolateWithUncommittedAppends(s.c, 0)
	s.store(s.newWrite(s.tenant, 1, objectBytes))
	s.waitForChainWithoutC()
	s.settings.archive.URL = "copy"
	s.c.stopNode(false)
	s.c.restartNode()
	for _, m := range []*machine{s.a, s.b} {
		m.eraseDisk()
		m.restartNode()
	}
	s.c.setIsolated(false)
	s.advance(3 * time.Second)
	s.metadata = s.c.process.metadata
	s.recoverLostGroups()
	return s.damageObject(fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, s.listSegments(s.tenant)[0]), true)
}

func TestRecoveryWaitsForTheSecondCopyOfTheBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		copySegment := s.recoverInOutdatedCopy()
		archivedOffset := s.tenant.endOffset
		s.advance(5 * time.Second)
		s.assertTrue(s.metadata.GetGroup(scriptGroupID).Recovery != nil, "the recovery has used an outdated copy")
		copySegment()
		name := fmt.Sprintf("%s/completions/%016x", s.metadata.GetArchiveID(), s.metadata.GetArchiveLocation().Nonce)
		s.expectProblem(s.c, "recovery_waiting", name)
		mustSucceed(s.bucket.Memory.Put(name, nil))
		s.appendRecords(1)
		s.expectReadable(0, archivedOffset+1)
	})
}

func TestRecoveryWaitsForASecondCopyInAnyOrder(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		copySegment := s.recoverInOutdatedCopy()
		s.advance(5 * time.Second)
		mustSucceed(s.openBucketView().archive.PutURLChange(s.metadata.GetArchiveLocation()))
		s.advance(5 * time.Second)
		s.assertTrue(s.metadata.GetGroup(scriptGroupID).Recovery != nil, "the recovery has ended during the copy")
		copySegment()
		mustSucceed(s.openBucketView().archive.PutCompletion(s.metadata.GetArchiveLocation().Nonce))
	})
}

// All URLs name the shared bucket. No node can tell that from the return to a bucket that the cluster has left.
func TestSecondSpellingOfANewURLIsNoEvidenceOfACopy(t *testing.T) {
	t.Parallel()
	for _, isNewURL := range []bool{false, true} {
		t.Run(fmt.Sprintf("isNewURL=%t", isNewURL), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(1)
				if isNewURL {
					s.restartWithURL("copy", s.listMachines()...)
				}
				s.restartWithURL(s.settings.archive.URL+"/", s.a)
				names := s.listObjects("completions/")
				s.assertTrue(len(names) == 0, "objects in completions/ = %q, expected none", names)
			})
		})
	}
}

func TestNodesWithDifferentURLsOfOneBucketAnnounceEachOnce(t *testing.T) {
	t.Parallel()
	for startDelay := time.Duration(0); startDelay < 50*time.Millisecond; startDelay += 3 * time.Millisecond {
		t.Run(startDelay.String(), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(1)
				for _, m := range s.machines {
					m.stopNode(false)
				}
				for _, m := range s.machines {
					s.settings.archive.URL = fmt.Sprint("mount-", m.id)
					m.restartNode()
					s.advance(startDelay)
				}
				changeCount := 0
				for range 3000 {
					nonce := s.metadata.GetArchiveLocation().GetNonce()
					if s.advance(time.Millisecond); s.metadata.GetArchiveLocation().GetNonce() != nonce {
						changeCount++
					}
				}
				s.assertTrue(changeCount > 0 && changeCount <= len(s.machines), "the location has changed %d times after the last start, expected 1 to 3", changeCount)
			})
		})
	}
}

// readAllObjects adds the objects below directory to objects.
func (s *script) readAllObjects(directory string, objects map[string][]byte) {
	readBucketObjects(&s.bucket, directory, objects)
}

func readBucketObjects(source *bucket, directory string, objects map[string][]byte) {
	names, err := source.List(directory, "", 1000)
	mustSucceed(err)
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			readBucketObjects(source, directory+name, objects)
			continue
		}
		objects[directory+name], err = source.GetSuffix(directory+name, 1<<30)
		mustSucceed(err)
	}
}

func TestTenantThatWasErasedAfterTheCopyLeavesTheNewBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.appendRecords(1)
		s.waitForArchive()
		copied, replaced := map[string][]byte{}, map[string][]byte{}
		s.readAllObjects("", copied)
		s.deleteTenant(s.tenant, nil)
		s.waitFor("the erasure", func() bool {
			deletions, _ := s.a.process.metadata.ListDeletions("", 0, 1)
			return len(deletions) == 1 && deletions[0].EraseTime != nil
		})
		for _, m := range s.machines {
			m.stopNode(false)
		}
		s.readAllObjects("", replaced)
		for name := range replaced {
			mustSucceed(s.bucket.Delete(name))
		}
		for name, object := range copied {
			mustSucceed(s.bucket.Memory.Put(name, object))
		}
		s.settings.archive.URL = "copy"
		for _, m := range s.machines {
			m.restartNode()
		}
		s.advance(10 * time.Second)
		view := s.openBucketView()
		lostCatalogs, err := view.archive.ReadLostCatalogs()
		mustSucceed(err)
		actual := [...]int{len(s.listSegments(s.tenant)), len(view.packed[s.tenant.id]), len(lostCatalogs)}
		s.assertTrue(actual == [3]int{}, "counts of the tenant's segments, parts and lost catalogs = %v, expected zeros", actual)
	})
}

func TestRecoveryDoesNotWaitForAnUnwrittenTenantThatMovedDuringAChangeOfTheURL(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		unwritten := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
		s.archiveSegments(1)
		// A long interval postpones the source group's next round until after the move.
		s.settings.archive.Interval = time.Hour
		s.b.stopNode(false)
		s.b.restartNode()
		s.settings.archive.Interval = archiveInterval
		for groupID, successor := range []*machine{s.a, s.a, s.b} {
			s.waitFor("the leader transfer", func() bool {
				leader := s.findLeader(uint32(groupID))
				if leader != nil && leader != successor {
					s.transferLeader(leader, uint32(groupID), successor.id)
				}
				return leader == successor
			})
		}
		s.advance(time.Second)
		s.restartWithURL("copy", s.c)
		s.moveTenantAndWait(unwritten, scriptGroupID)
		s.advance(5 * time.Second)
		s.loseAllButC()
		s.advance(10 * time.Second)
		problems := fmt.Sprint(s.c.process.engine.GetReport().Problems)
		s.assertTrue(s.c.process.metadata.GetGroup(scriptGroupID).Recovery == nil, "problems = %s, expected a finished recovery", problems)
	})
}
