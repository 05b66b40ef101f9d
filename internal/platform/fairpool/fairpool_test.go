package fairpool

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func acquireAll(holder *Holder) int {
	for holder.TryAcquire(1) {
		continue
	}
	return holder.GetUsed()
}

func TestGreedyHoldersLeaveAReserve(t *testing.T) {
	pool := New(8192)
	if actual, expected := acquireAll(&Holder{Pool: pool}), 2048; actual != expected {
		t.Errorf("the first holder has %d, expected %d", actual, expected)
	}
	for range 15 {
		acquireAll(&Holder{Pool: pool})
	}
	if actual := acquireAll(&Holder{Pool: pool}); actual < 16 {
		t.Errorf("the holder after 16 greedy ones has %d, expected at least 16", actual)
	}
	if actual, expected := acquireAll(&Holder{Pool: New(8192), IsShared: true}), 7168; actual != expected {
		t.Errorf("a shared holder has %d, expected %d", actual, expected)
	}
}

func TestOversizedReservationLeavesRoomForOthers(t *testing.T) {
	pool := New(100)
	large, small := &Holder{Pool: pool}, &Holder{Pool: pool}
	if !large.TryAcquire(1000) || large.TryAcquire(1) || !small.TryAcquire(10) {
		t.Fatal("expected one oversized reservation and no more for its holder, and room for another holder")
	}
	large.Release(1000)
	if actual := pool.GetUsed(); actual != 10 {
		t.Errorf("used = %d, expected 10", actual)
	}
}

func TestHolderWithNothingIsServedBeforeOneThatReleases(t *testing.T) {
	pool := New(100)
	busy, newcomer := &Holder{Pool: pool}, &Holder{Pool: pool}
	busy.TryAcquire(60)
	granted := make(chan *Holder)
	for _, holder := range []*Holder{busy, newcomer} {
		go func() {
			if holder.Acquire(t.Context(), 60) == nil {
				granted <- holder
			}
		}()
		for holder.queue.Load() == nil {
			runtime.Gosched()
		}
	}
	busy.Release(60)
	if <-granted != newcomer {
		t.Fatal("the holder that released was served again, expected the one that held nothing")
	}
	newcomer.Release(60)
	<-granted
}

func TestSmallReservationsOvertakeALargeOneWithoutStarvingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(100)
		slow, large, small := &Holder{Pool: pool}, &Holder{Pool: pool}, make([]Holder, 10)
		slow.TryAcquire(40)
		for index := range small {
			small[index].Pool = pool
			small[index].TryAcquire(5)
		}
		go func() { _ = large.Acquire(t.Context(), 70) }()
		synctest.Wait()
		renewSmallReservations := func() (grantCount int) {
			for index := range small {
				small[index].Release(small[index].GetUsed())
				if small[index].TryAcquire(5) {
					grantCount++
				}
			}
			return grantCount
		}
		for range 3 {
			if actual := renewSmallReservations(); actual < 6 {
				t.Errorf("%d small reservations were granted during the wait for the slow holder, expected the 6 that fit beside the large one", actual)
			}
		}
		slow.Release(40)
		renewSmallReservations()
		if actual := large.GetUsed(); actual != 70 {
			t.Errorf("the large holder has %d after the end of every earlier reservation, expected 70", actual)
		}
	})
}

func TestWaiterBehindSlowHoldersDelaysNoReservationThatFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(100)
		slow, large, medium, small := &Holder{Pool: pool}, &Holder{Pool: pool}, &Holder{Pool: pool}, &Holder{Pool: pool}
		slow.TryAcquire(40)
		go func() { _ = large.Acquire(t.Context(), 75) }()
		synctest.Wait()
		if !medium.TryAcquire(1) || !medium.TryGrow(1, 35) {
			t.Error("a reservation that fits beside the slow holder was refused, expected it to be granted")
		}
		slow.Release(40)
		if !small.TryAcquire(5) {
			t.Error("a reservation that fits beside the waiter was refused, expected it to be granted")
		}
		medium.Release(35)
		if actual := large.GetUsed(); actual != 75 {
			t.Errorf("the large holder has %d, expected 75", actual)
		}
	})
}

func TestConcurrentUseLosesNoWakeupAndLeaksNothing(t *testing.T) {
	pool := New(64)
	holders := []*Holder{{Pool: pool}, {Pool: pool}, {Pool: pool}, {Pool: pool, IsShared: true}}
	var group sync.WaitGroup
	for index := range 16 {
		group.Go(func() {
			holder := holders[index%len(holders)]
			for iteration := range 2000 {
				amount, timeout := 1+rand.IntN(70), time.Minute
				if iteration%4 == 0 {
					timeout = time.Microsecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				err := holder.Acquire(ctx, amount)
				cancel()
				if used := pool.GetUsed(); used > 64 || err != nil && timeout == time.Minute {
					t.Errorf("used = %d and error = %v, expected at most 64 and nil", used, err)
				}
				if err == nil {
					holder.Release(amount)
				}
			}
		})
	}
	group.Wait()
	for _, holder := range holders {
		if pool.GetUsed() != 0 || holder.GetUsed() != 0 || holder.IsDelayingOthers() {
			t.Errorf("pool has %d and holder %d, expected 0 and no waiter", pool.GetUsed(), holder.GetUsed())
		}
	}
}

func TestWaiterWaitsOnlyForThePrecedingReservations(t *testing.T) {
	var actual int
	synctest.Test(t, func(t *testing.T) {
		pool := New(100)
		preceding, large, later := &Holder{Pool: pool}, &Holder{Pool: pool}, &Holder{Pool: pool}
		preceding.TryAcquire(40)
		go func() { _ = large.Acquire(t.Context(), 75) }()
		synctest.Wait()
		later.TryAcquire(35)
		preceding.Release(40)
		actual = large.GetUsed()
	})
	knownissue.ExpectFailure(t, "large-request-starves-in-pool", actual == 0, "the large holder has %d, expected 75", actual)
}

func TestLimitedGrowthLowersTheCapacityToAtLeastAQuarter(t *testing.T) {
	pool := New(1000)
	(&Holder{Pool: pool}).TryAcquire(400)
	for amount, expected := range map[int]int{100: 500, -100: 300, -1000: 250, 5000: 1000} {
		pool.LimitGrowth(amount)
		if actual := pool.GetCapacity(); actual != expected {
			t.Errorf("capacity after LimitGrowth(%d) = %d, expected %d", amount, actual, expected)
		}
	}
	if pool.LimitGrowth(0); (&Holder{Pool: pool}).TryAcquire(1) {
		t.Error("a pool that must not grow has granted a reservation")
	}
}

func TestReservationAboveALoweredCapacityIsGrantedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(1000)
		small, large, later := &Holder{Pool: pool}, &Holder{Pool: pool}, &Holder{Pool: pool}
		pool.LimitGrowth(0)
		small.TryAcquire(10)
		go func() { _ = large.Acquire(t.Context(), 600) }()
		synctest.Wait()
		later.TryAcquire(10)
		if small.Release(10); small.TryAcquire(10) {
			t.Error("a reservation has overtaken a waiter that awaits only later ones")
		}
		later.Release(10)
		go func() { _ = later.Acquire(t.Context(), 10) }()
		if synctest.Wait(); large.GetUsed() != 600 || later.GetUsed() != 0 {
			t.Errorf("reservations = %d and %d, expected 600 and 0", large.GetUsed(), later.GetUsed())
		}
		if pool.LimitGrowth(10); later.GetUsed() != 10 {
			t.Errorf("the waiter has %d after the capacity has risen, expected 10", later.GetUsed())
		}
	})
}
