package keyindex

import "github.com/hollowmere/fairlog/internal/storage/ioscheduler"

// sampledEntryCount gives the unexpired fraction of a section with a standard error of at most 1.1%.
const sampledEntryCount = 2048

// streamSample is the fraction of a section's entries that have not expired at horizon. It bounds that of any later horizon.
type streamSample struct {
	horizon      int64
	liveFraction float64
}

// estimateLiveFraction assumes that the commit times of the section are evenly spread, unless a sample shows a lower fraction.
func (r *run) estimateLiveFraction(sectionIndex int, horizon int64) float64 {
	s := &r.sections[sectionIndex]
	fraction := float64(max(s.maxTime-max(s.minTime, horizon)+1, 0)) / float64(s.maxTime-s.minTime+1)
	if sample, exists := r.streamSamples[sectionIndex]; exists {
		return min(fraction, sample.liveFraction)
	}
	return fraction
}

// SampleStreamEntries lowers later results of EstimateStreamBytes if most entries of a section precede the horizon, as
// after an import. It reads the first entries of each partly expired section, once for each horizon.
func (x *Index) SampleStreamEntries(logID uint64) {
	log := x.getLog(logID | streamsBit)
	for index, p := range x.getProbes(logID|streamsBit, log) {
		r, sectionIndex, horizon := x.runs[p.runIndex], int(p.sectionIndex), log.horizon
		if r.sections[sectionIndex].minTime >= horizon || r.streamSamples[sectionIndex].horizon >= horizon {
			continue
		}
		if r.streamSamples == nil {
			r.streamSamples = map[int]streamSample{}
		}
		previous := streamSample{liveFraction: r.estimateLiveFraction(sectionIndex, horizon)}
		r.streamSamples[sectionIndex] = streamSample{horizon, previous.liveFraction}
		candidates, measured := x.acquireCandidates([]*probe{&log.probes[index]}), streamSample{horizon: horizon}
		var err error
		x.ioScheduler.Go(ioscheduler.Read, sampledEntryCount*streamEntryBytes, func() {
			measured.liveFraction, err = measureLiveFraction(candidates[0], horizon)
		}, func() {
			if x.releaseCandidates(candidates); err != nil { // The next call repeats it.
				measured = previous
			}
			r.streamSamples[sectionIndex] = measured
		})
	}
}

// measureLiveFraction needs only the first entries, because their order is that of their hashes.
func measureLiveFraction(c candidate, horizon int64) (float64, error) {
	reader := newRunReader(c.run, sampledEntryCount*streamEntryBytes/blockBytes+1)
	if err := reader.seekHash(c.sectionIndex, Hash{}); err != nil {
		return 0, err
	}
	var current entry
	readCount, liveCount := 0, 0
	for ; readCount < sampledEntryCount; readCount++ {
		if isFound, err := reader.readEntry(&current); err != nil {
			return 0, err
		} else if !isFound {
			break
		}
		if current.value.CommitTime >= horizon {
			liveCount++
		}
	}
	return float64(liveCount) / float64(max(readCount, 1)), nil
}
