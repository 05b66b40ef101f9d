package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Pairs alternates periods in which the in-share populations run alone with periods beside their neighbors.
// A reference period without neighbors follows the warmup. Then each pair has its two periods in random order.
type Pairs struct {
	Count     int           `yaml:"count"`
	Period    time.Duration `yaml:"period"`
	Drain     time.Duration `yaml:"drain"`     // The unscored time after each period with neighbors.
	Neighbors []string      `yaml:"neighbors"` // The populations that are active only in those periods.

	// Parse sets these. Alone and Beside have one window for each pair.
	Reference Window  `yaml:"-"`
	Alone     Windows `yaml:"-"`
	Beside    Windows `yaml:"-"`
}

// MinPairCount is the number of pairs that PairedLimit requires, and the default of Pairs.Count.
const MinPairCount = 8

// PairedLimit compares the periods of Pairs.
type PairedLimit struct {
	P99 time.Duration `yaml:"p99"`
	// MinGoodput bounds the sum of the neighbors' payload. It and GoodputRatio apply only if the periods alone are well under P99.
	MinGoodput   ByteRate      `yaml:"min_goodput"`
	GoodputRatio *GoodputRatio `yaml:"goodput_ratio"`
}

// schedulePairs sets the periods, the workload's duration and the neighbors' active windows.
func (w *Workload) schedulePairs() error {
	pairs := w.Pairs
	if pairs == nil {
		return nil
	}
	pairs.Count, pairs.Period, pairs.Drain = cmp.Or(pairs.Count, MinPairCount), cmp.Or(pairs.Period, 10*time.Second), cmp.Or(pairs.Drain, 2*time.Second)
	if err := cmp.Or(
		checkRange("count", pairs.Count, 1, 1000),
		checkRange("period", pairs.Period, time.Second, time.Hour),
		checkRange("drain", pairs.Drain, time.Second, time.Hour),
		checkRange("warmup", w.Warmup, 0, maxDuration),
		checkRange("the number of neighbors", len(pairs.Neighbors), 1, len(w.Populations)),
	); err != nil {
		return err
	}
	if w.Warmup%time.Second != 0 || pairs.Period%time.Second != 0 || pairs.Drain%time.Second != 0 {
		return fmt.Errorf("warmup is %v, period is %v and drain is %v, expected whole seconds", w.Warmup, pairs.Period, pairs.Drain)
	}
	if w.Duration != 0 {
		return fmt.Errorf("duration is %v, expected none, because the pairs determine it", w.Duration)
	}
	w.Duration = w.Warmup
	addPeriod := func(gap time.Duration) Window {
		period := Window{From: w.Duration, To: w.Duration + pairs.Period}
		w.Duration = period.To + gap
		return period
	}
	pairs.Reference = addPeriod(0)
	// Half of the pairs have each order, so that a drift of the machine favors neither kind of period.
	for _, rank := range rand.New(rand.NewPCG(uint64(w.Seed), 0)).Perm(pairs.Count) {
		if rank%2 == 0 {
			pairs.Alone = append(pairs.Alone, addPeriod(0))
		}
		pairs.Beside = append(pairs.Beside, addPeriod(pairs.Drain))
		if rank%2 == 1 {
			pairs.Alone = append(pairs.Alone, addPeriod(0))
		}
	}
	for _, name := range pairs.Neighbors {
		p := w.GetPopulation(name)
		if p == nil || p.InShare || len(p.Active) > 0 {
			return fmt.Errorf("neighbors has %.80q, expected distinct populations without in_share and active", name)
		}
		p.Active = slices.Clone(pairs.Beside)
	}
	if !slices.ContainsFunc(w.Populations, func(p *Population) bool { return p.InShare }) {
		return errors.New("no population is in_share")
	}
	return nil
}

func (w *Workload) validatePairedLimit() error {
	limit := w.Expect.Paired
	if limit == nil {
		return nil
	}
	if w.Pairs == nil {
		return errors.New("paired is set, but the workload has no pairs")
	}
	return cmp.Or(checkRange("paired.p99", limit.P99, time.Microsecond, time.Hour), limit.GoodputRatio.validate(w.Pairs.Neighbors))
}
