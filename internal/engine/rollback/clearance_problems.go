package rollback

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// The kinds of problem. docs/runbook.md has a procedure for each.
const (
	KindUnconfirmed = "disk_unconfirmed"
	KindRolledBack  = "disk_rolled_back"
	KindDiverged    = "replica_diverged"
	KindOldFormat   = "format_version_unsupported"
)

const (
	// A problem is logged once it has lasted for firstLogDelay, which an ordinary start does not, and then periodically.
	firstLogDelay = time.Second
	logPeriod     = 10 * time.Second
	maxListedIDs  = 16
)

// ListProblems says what each replica that does not vote waits for, and what the operator can do.
func (s *Clearance) ListProblems() []*fairlogv1.Problem {
	var problems []*fairlogv1.Problem
	groupIDsByCause := map[string][]uint32{}
	for _, m := range s.members {
		kind, cause := s.describeWait(m)
		if kind == "" {
			continue
		}
		if groupIDsByCause[cause] == nil {
			problems = append(problems, &fairlogv1.Problem{Kind: kind, Severity: "critical", Message: cause})
		}
		groupIDsByCause[cause] = append(groupIDsByCause[cause], m.groupID)
	}
	for _, problem := range problems {
		groups := formatIDs("group", groupIDsByCause[problem.Message])
		problem.Message = fmt.Sprintf("Node %d does not vote in %s: %s.", s.NodeID, groups, problem.Message)
	}
	return problems
}

func (s *Clearance) describeWait(m *member) (kind, cause string) {
	if divergence := m.replica.GetDivergence(); divergence != nil {
		return KindDiverged, fmt.Sprintf("it has committed entry %d in term %d, but node %d leads with term %d there. "+
			"Its data directory holds acknowledged writes that the group has lost. "+
			"Stop the node, move that directory away, and start the node on an empty one",
			divergence.Index, divergence.OwnTerm, metadata.GetNodeID(divergence.LeaderID), divergence.LeaderTerm)
	}
	if m.stage > catchingUp || m.replica.GetLeaderID() != 0 {
		return "", ""
	}
	if !s.Host.IsMetadataCurrent() {
		return KindUnconfirmed, "it waits for newer metadata from any other node"
	}
	if s.awaitsUpgrade(m) {
		return KindOldFormat, fmt.Sprintf("the cluster has format version %d, and this release serves from version %d. "+
			"The version rises once a node of this release leads the metadata group: stop any node of an earlier release, and start it with this one",
			s.Metadata.GetFormatVersion(), metadata.MinFormatVersion)
	}
	if s.awaitsFirstBoot(m) {
		if s.firstBootFailure == nil {
			return "", ""
		}
		return KindUnconfirmed, "the first start of a replica in an added group waits for a quorum of the metadata group"
	}
	diskState := s.getDiskState(m)
	silent := slices.DeleteFunc(slices.Clone(s.Metadata.GetGroup(m.groupID).GetMemberReplicas()), s.hasReturnedMark)
	lacksWitnesses := diskState == Current && m.quorumSince != 0 && !s.hasWitnesses(m)
	if diskState == Current && !lacksWitnesses || s.isOperatorConfirmed(m) {
		if m.stage == waiting && s.hasQuorum(m, s.hasReturnedMark) { // It starts within minorityTimeout.
			return "", ""
		}
		return KindUnconfirmed, fmt.Sprintf("it waits for a majority, and has not heard from %s. "+
			"If their disks are lost for good, run 'fairlog node recover %d'",
			formatNodes(silent), s.NodeID)
	}
	if founders := s.listMissingFounders(m); len(founders) > 0 && !diskState.IsOld() {
		return KindUnconfirmed, fmt.Sprintf("a new cluster needs its first two zones, so it waits for an answer from %s. "+
			"If that directory is destroyed, run 'fairlog node confirm-disk %d --accept-data-loss'", formatNodes(founders), s.NodeID)
	}
	obstacle := "it waits for a leader with the entries that it lacks"
	if lacksWitnesses {
		obstacle = "it has not heard from " + formatNodes(silent)
	} else if missing := s.listMissingAnswers(m); len(missing) > 0 {
		obstacle = "it waits for an answer from " + formatNodes(missing)
	} else if nodeID := s.findSecondFailedNode(m); nodeID != 0 && diskState == RolledBack {
		obstacle = fmt.Sprintf("node %d has lost writes too", nodeID)
	} else if nodeID := s.findLostVoterNode(m); nodeID != 0 {
		obstacle = fmt.Sprintf("the disk of node %d is lost, so no answer covers what the two have committed", nodeID)
	} else if s.votesWithUnlistedReplica(m) {
		obstacle = "a recovery of the metadata has lost another voter, so no answer covers what the two have committed"
	} else if m.stage == waiting && m.isSoleVoter() {
		obstacle = "it knows of no other voter"
	}
	if diskState.IsOld() {
		return KindRolledBack, fmt.Sprintf("its disk is an old copy, and %s. "+
			"If no current disk can return, power off the nodes that are down and run 'fairlog node confirm-disk %d --accept-data-loss'", obstacle, s.NodeID)
	}
	if s.mayHaveOriginal(m) {
		return KindUnconfirmed, fmt.Sprintf("it cannot rule out that its data directory has moved from another machine, and %s. "+
			"If this disk was not restored from a copy, and that machine has rebooted or has run 'fairlog runtime-dir empty', "+
			"run 'fairlog node confirm-disk %[2]d --no-earlier-mark'. "+
			"Otherwise, if the nodes that are down cannot return, power them off and run 'fairlog node confirm-disk %[2]d --accept-data-loss'", obstacle, s.NodeID)
	}
	return KindUnconfirmed, fmt.Sprintf("it cannot prove that its disk is current, and %s. "+
		"Start the nodes that are down or, if this disk was not restored from a copy, run 'fairlog node confirm-disk %d'. "+
		"Confirming a restored disk loses acknowledged appends",
		obstacle, s.NodeID)
}

func formatNodes(replicaIDs []uint64) string {
	var nodeIDs []uint32
	for _, replicaID := range replicaIDs {
		nodeIDs = append(nodeIDs, metadata.GetNodeID(replicaID))
	}
	return formatIDs("node", nodeIDs)
}

func formatIDs(noun string, ids []uint32) string {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	var words []string
	for _, id := range ids[:min(len(ids), maxListedIDs)] {
		words = append(words, fmt.Sprint(id))
	}
	if len(ids) > maxListedIDs {
		words = append(words, fmt.Sprintf("%d more", len(ids)-maxListedIDs))
	}
	return strings.TrimSpace(english.PluralWord(len(ids), noun, "") + " " + english.WordSeries(words, "and"))
}

func (s *Clearance) logProblems(now time.Duration) {
	switch problems := s.ListProblems(); {
	case len(problems) == 0:
		s.nextLogTime = 0
	case s.nextLogTime == 0:
		s.nextLogTime = now + firstLogDelay
	case now >= s.nextLogTime:
		s.nextLogTime = now + logPeriod
		for _, problem := range problems {
			s.Logger.Warn("replicas do not vote", "kind", problem.Kind, "cause", problem.Message)
		}
	}
}
