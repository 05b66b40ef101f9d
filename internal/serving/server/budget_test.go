package server

import (
	"context"
	"runtime"
	"testing"
)

func TestBudgetServesTheOwnerThatHoldsTheLeast(t *testing.T) {
	pool := newBudget(8, 8)
	for owner, amount := range map[uint64]int{1: 1, 2: 2, 3: 2, 4: 2, 5: 1} {
		if !pool.tryAcquire(owner, amount) {
			t.Fatalf("tryAcquire(%d, %d) failed within the limits", owner, amount)
		}
	}
	granted := make(chan uint64)
	for index, owner := range []uint64{1, 6} {
		go func() {
			if pool.acquire(t.Context(), owner, 1) == nil {
				granted <- owner
			}
		}()
		for waiterCount := 0; waiterCount <= index; runtime.Gosched() {
			pool.mutex.Lock()
			waiterCount = pool.waiterCount
			pool.mutex.Unlock()
		}
	}
	for _, expected := range []uint64{6, 1} {
		pool.release(2, 1)
		if actual := <-granted; actual != expected {
			t.Errorf("granted owner = %d, expected %d", actual, expected)
		}
	}
}

func TestBudgetLimitsOneOwnerAndForgetsCanceledWaiters(t *testing.T) {
	pool := newBudget(8, 8)
	if !pool.tryAcquire(1, 5) || pool.tryAcquire(1, 1) || !pool.tryAcquire(2, 2) {
		t.Fatal("expected owner 1 to get one oversized reservation and no more, and owner 2 its part")
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if failure := pool.acquire(ctx, 1, 1); failure.GetRetryAfter() == nil {
		t.Errorf("failure = %v, expected a retry hint", failure)
	}
	pool.release(1, 5)
	pool.release(2, 2)
	if actual := pool.used + pool.waiterCount + len(pool.usedByOwner) + len(pool.waiters); actual != 0 {
		t.Errorf("remaining state = %d, expected 0", actual)
	}
}
