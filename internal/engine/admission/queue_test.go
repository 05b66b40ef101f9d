package admission

import "testing"

func TestSmallItemDoesNotWaitForALargeOneOfEveryFlow(t *testing.T) {
	queue := fairQueue{virtualTime: new(float64)}
	for _, cost := range []int{60000, 60000, 1000, 60000} {
		queue.enqueue(&flow{tenant: &Tenant{weight: 1}}, &Item{Cost: cost}, OverShare)
	}
	if actual := queue.dequeue().Cost; actual != 1000 {
		t.Fatalf("cost of the first served item = %d, expected 1000", actual)
	}
}

func TestFlowsShareByWeightWhateverTheirItemSizes(t *testing.T) {
	queue := fairQueue{virtualTime: new(float64)}
	large, small := &flow{tenant: &Tenant{weight: 1}}, &flow{tenant: &Tenant{weight: 3}}
	for range 2 {
		queue.enqueue(large, &Item{Cost: 8 << 20, Owner: large}, Bulk)
		queue.enqueue(small, &Item{Cost: 128 << 10, Owner: small}, Bulk)
	}
	servedBytes := map[*flow]float64{}
	for range 20000 {
		item := queue.dequeue()
		servedBytes[item.Owner.(*flow)] += float64(item.Cost)
		queue.enqueue(item.Owner.(*flow), item, Bulk)
	}
	if ratio := servedBytes[small] / servedBytes[large]; ratio < 2.9 || ratio > 3.1 {
		t.Fatalf("ratio of served bytes = %.2f, expected 3", ratio)
	}
}
