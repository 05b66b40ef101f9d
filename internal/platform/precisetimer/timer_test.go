package precisetimer

import (
	"slices"
	"testing"
	"time"
)

func TestResetReplacesDeadline(t *testing.T) {
	timer := New()
	defer timer.Close()
	for _, delay := range []time.Duration{-1, 0, 200 * time.Microsecond, 5 * time.Millisecond} {
		timer.Reset(time.Hour)
		startTime := time.Now()
		timer.Reset(delay)
		<-timer.C
		if actual := time.Since(startTime); actual < delay {
			t.Fatalf("the timer expired after %v, expected at least %v", actual, delay)
		}
	}
}

func measureLateness(b *testing.B, reset func(time.Duration), expired <-chan time.Time) {
	const delay = 200 * time.Microsecond
	var samples []time.Duration
	for b.Loop() {
		startTime := time.Now()
		reset(delay)
		<-expired
		samples = append(samples, time.Since(startTime)-delay)
	}
	slices.Sort(samples)
	b.ReportMetric(float64(samples[len(samples)/2].Microseconds()), "p50-late-us")
	b.ReportMetric(float64(samples[len(samples)*99/100].Microseconds()), "p99-late-us")
}

func BenchmarkLateness(b *testing.B) {
	b.Run("standard", func(b *testing.B) {
		timer := time.NewTimer(time.Hour)
		measureLateness(b, func(delay time.Duration) { timer.Reset(delay) }, timer.C)
	})
	b.Run("precise", func(b *testing.B) {
		timer := New()
		defer timer.Close()
		measureLateness(b, timer.Reset, timer.C)
	})
}
