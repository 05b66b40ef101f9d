package peers

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage"
)

// runLink keeps window full for duration, and returns the last delay.
func runLink(window *LinkWindow, now *time.Duration, duration time.Duration, getDelay func(inFlightBytes int) time.Duration) (delay time.Duration) {
	for end := *now + duration; *now < end; {
		window.AddSentBytes(window.GetFreeBytes())
		delay = getDelay(window.inFlightBytes)
		*now += delay
		window.inFlightBytes = 0
		window.recordPing(*now, *now-delay, 20*time.Millisecond)
	}
	return delay
}

func TestLinkWindowFillsWhatTheLinkLeavesWithABoundedQueue(t *testing.T) {
	window, now := &LinkWindow{sizeBytes: minLinkWindowBytes}, time.Duration(0)
	for _, step := range []struct {
		roundTrip, duration time.Duration
		freeBandwidth       float64
	}{
		{2 * time.Millisecond, 500 * time.Millisecond, 1e9},
		{2 * time.Millisecond, 4 * time.Second, 10e6},
		{2 * time.Millisecond, 500 * time.Millisecond, 200e6},
		{30 * time.Millisecond, time.Minute, 200e6}, // The route has changed.
	} {
		delay := runLink(window, &now, step.duration, func(inFlightBytes int) time.Duration {
			return max(step.roundTrip, time.Duration(float64(inFlightBytes)/step.freeBandwidth*float64(time.Second)))
		})
		if queueTime := delay - step.roundTrip; queueTime <= 0 || queueTime > 7*time.Millisecond {
			t.Fatalf("%+v: queue time = %v at %d bytes, expected above 0 and at most 7 ms", step, queueTime, window.sizeBytes)
		}
	}
}

// The delay does not depend on the window, and exceeds the limit of a quiet link in most rounds.
func TestLinkWindowDoesNotYieldToDelayThatItDoesNotCause(t *testing.T) {
	const duration, minRate = time.Minute, 100e6
	window, now, random := &LinkWindow{sizeBytes: initialLinkWindowBytes}, time.Duration(0), rand.New(rand.NewPCG(1, 1))
	sentBytes, noise, nextChange := 0, time.Duration(0), time.Duration(0)
	runLink(window, &now, duration, func(inFlightBytes int) time.Duration {
		if sentBytes += inFlightBytes; now >= nextChange {
			noise, nextChange = time.Duration(random.ExpFloat64()*float64(15*time.Millisecond)), now+100*time.Millisecond
		}
		return max(2*time.Millisecond, time.Duration(inFlightBytes)) + noise // The link carries one byte in each nanosecond.
	})
	if actual := float64(sentBytes) / duration.Seconds(); actual < minRate {
		t.Fatalf("rate = %.0f bytes per second, expected at least %.0f", actual, minRate)
	}
}

// The window stays full throughout, so the link is never idle.
func TestLinkWindowDrainsItsQueueAfterNoiseHasEnded(t *testing.T) {
	const roundTrip, bytesPerSecond = 2 * time.Millisecond, 10e6
	getQuietDelay := func(inFlightBytes int) time.Duration {
		return max(roundTrip, time.Duration(float64(inFlightBytes)/bytesPerSecond*float64(time.Second)))
	}
	for seed := range uint64(10) {
		window, now, random := &LinkWindow{sizeBytes: initialLinkWindowBytes}, time.Duration(0), rand.New(rand.NewPCG(seed, 1))
		noise, nextChange := time.Duration(0), time.Duration(0)
		runLink(window, &now, 20*time.Second, func(inFlightBytes int) time.Duration {
			if now >= nextChange {
				noise, nextChange = time.Duration(random.ExpFloat64()*float64(15*time.Millisecond)), now+100*time.Millisecond
			}
			return getQuietDelay(inFlightBytes) + noise
		})
		runLink(window, &now, 10*time.Second, getQuietDelay)
		peakDelay := time.Duration(0)
		runLink(window, &now, time.Minute, func(inFlightBytes int) time.Duration {
			peakDelay = max(peakDelay, getQuietDelay(inFlightBytes))
			return getQuietDelay(inFlightBytes)
		})
		if queueTime := peakDelay - roundTrip; queueTime > 7*time.Millisecond {
			t.Errorf("seed %d: queue time = up to %v from 10 s after the noise, expected at most 7 ms", seed, queueTime)
		}
	}
}

func TestLinkWindowPermitsOnlyARateThatWasCarriedWithoutAQueue(t *testing.T) {
	const latencyTarget, bytesPerSecond = 20 * time.Millisecond, 100e6
	window := &LinkWindow{sizeBytes: minLinkWindowBytes, baseline: time.Millisecond}
	if window.recordQuorumRate(bytesPerSecond, 7*time.Millisecond, latencyTarget); window.sizeBytes != minLinkWindowBytes {
		t.Errorf("sizeBytes after a delayed ping = %d, expected %d", window.sizeBytes, minLinkWindowBytes)
	}
	if window.recordQuorumRate(bytesPerSecond, 2*time.Millisecond, latencyTarget); window.sizeBytes != 600_000 {
		t.Errorf("sizeBytes after a ping without a queue = %d, expected the 600000 bytes of 6 ms", window.sizeBytes)
	}
}

func TestIdleShardAdoptsTheUsualExcessOfItsLink(t *testing.T) {
	network := startNetwork(t)
	network.startShardedNode(1, 2, storage.Boot{ID: 10, Number: 1})
	idle := network.nodes[1].sets[1]
	actual, expected := &idle.GetPeer(2).Link, &network.nodes[1].set.GetPeer(2).Link
	for round := range usualRoundCount {
		expected.roundDelay = time.Duration(round%10) * time.Millisecond
		expected.updateUsualExcess(20 * time.Millisecond)
	}
	idle.MeasureLinks(time.Second)
	if actual.usualExcess == 0 || actual.usualExcess != expected.usualExcess || actual.usualDeviation != expected.usualDeviation {
		t.Fatalf("window = %+v, expected the usual excess and deviation of %+v", actual, expected)
	}
}
