package logcopy

import (
	"bytes"
	"errors"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// unverifiedRequest is the data of a FETCH_RECORDS for one append as it is stored. A release without it answers as usual.
	unverifiedRequest = "unverified"
	// Two copies' differences are one range until rangeGapBytes are equal. combineCopies tries both sides of up to maxRangeCount.
	rangeGapBytes = 8
	maxRangeCount = 6
)

// combineDamagedCopies repairs an append of which no replica has a valid copy, from those of this node and of replicaIDs.
func (r *appendRepair) combineDamagedCopies(replicaIDs []uint64) {
	damage := r.damage
	var copies [][]byte
	pendingCount := 1 + len(replicaIDs)
	addCopy := func(stored []byte) {
		if uint64(len(stored)) == damage.End.Byte-damage.Start.Byte {
			copies = append(copies, stored)
		}
		if pendingCount--; pendingCount > 0 {
			return
		}
		var combined []byte
		r.Loop.Go(func() { combined = combineCopies(copies) }, func() {
			if combined == nil {
				r.finishRepair(errors.Join(r.err, errors.New("no combination of the damaged copies passes verification")))
			} else {
				r.Store.Logs.Repair(damage, combined, r.finishRepair)
			}
		})
	}
	r.Store.Logs.ReadUnverified(damage.LogID, damage.Start.Offset, func(stored []byte, _ error) { addCopy(stored) })
	for _, replicaID := range replicaIDs {
		request := r.makeRequest(replicaID)
		request.Data = []byte(unverifiedRequest)
		r.Caller.Call(metadata.GetNodeID(replicaID), request, fetchTimeout, func(response *peerpb.Response) { addCopy(response.Data) })
	}
}

// combineCopies returns an append that passes its checksums and is made of parts of copies, which have equal sizes, or nil.
// It tries the bitwise majority of the first three, and then the choices between each two.
func combineCopies(copies [][]byte) []byte {
	if len(copies) >= 3 {
		majority := make([]byte, len(copies[0]))
		for index := range majority {
			a, b, c := copies[0][index], copies[1][index], copies[2][index]
			majority[index] = a&b | a&c | b&c
		}
		if isValidAppend(majority) {
			return majority
		}
	}
	for index, first := range copies {
		for _, second := range copies[index+1:] {
			if combined := combinePair(first, second); combined != nil {
				return combined
			}
		}
	}
	return nil
}

// combinePair tries each way to take the ranges in which the two copies differ from one or the other.
func combinePair(first, second []byte) []byte {
	var ranges [][2]int // Start and end.
	for index := range first {
		switch last := len(ranges) - 1; {
		case first[index] == second[index]:
		case last >= 0 && index-ranges[last][1] < rangeGapBytes:
			ranges[last][1] = index + 1
		case len(ranges) == maxRangeCount:
			return nil
		default:
			ranges = append(ranges, [2]int{index, index + 1})
		}
	}
	combined := bytes.Clone(first)
	for choices := range 1 << len(ranges) {
		for index, differing := range ranges {
			source := [][]byte{first, second}[choices>>index&1]
			copy(combined[differing[0]:differing[1]], source[differing[0]:])
		}
		if isValidAppend(combined) {
			return combined
		}
	}
	return nil
}

func isValidAppend(stored []byte) bool {
	_, sizeBytes, err := record.Decode(stored)
	return err == nil && sizeBytes == len(stored)
}
