package batchpool

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestObjectHasOneOwner(t *testing.T) {
	type object struct {
		isOwned atomic.Bool
	}
	var (
		pool  Pool[object]
		tasks sync.WaitGroup
	)
	for range 4 {
		objects := make(chan *object, 100)
		tasks.Go(func() {
			defer close(objects)
			for range 20000 {
				o := pool.Get()
				if o.isOwned.Swap(true) {
					t.Error("Get returned an object that has an owner")
				}
				objects <- o
			}
		})
		tasks.Go(func() {
			for o := range objects {
				o.isOwned.Store(false)
				pool.Put(o)
			}
		})
	}
	tasks.Wait()
}
