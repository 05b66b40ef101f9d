package history

// checkReplicas verifies that each voter returned every retained append, and answered for every key.
// The other checks have compared the content of those responses with the rest of the history.
func (l *tenantLog) checkReplicas() {
	replicas := filterOperations(l.operations, func(o *Operation) bool { return o.Kind == Replica })
	if len(replicas) == 0 {
		l.addViolation(CheckReplicas, nil, "no replica of tenant %s was compared", l.tenant)
	}
	for _, replica := range replicas {
		l.checkReplicaStreams(replica.NodeID)
		var startOffset uint64
		isRead, keyStates := map[uint64]bool{}, map[uint64]string{}
		for _, o := range l.operations {
			if o.IsFinal && o.NodeID == replica.NodeID && o.Outcome == Succeeded {
				startOffset, keyStates[o.Key] = max(startOffset, o.StartOffset), o.KeyState
				for _, run := range o.Runs {
					isRead[run.Key] = true
				}
			}
		}
		for _, e := range l.entries {
			if e.firstOffset >= startOffset && !isRead[e.key] {
				l.addViolation(CheckDurability, listOperations(e.source), "node %d lacks the records of key %d", replica.NodeID, e.key)
			} else if keyStates[e.key] == "NOT_FOUND" {
				l.addViolation(CheckDurability, listOperations(e.source), "node %d lacks key %d", replica.NodeID, e.key)
			}
		}
		missingCount := 0
		for key := range l.operationsByKey {
			if keyStates[key] == "" {
				missingCount++
			}
		}
		if missingCount > 0 {
			l.addViolation(CheckReplicas, nil, "node %d did not answer for %d keys of tenant %s", replica.NodeID, missingCount, l.tenant)
		}
	}
}
