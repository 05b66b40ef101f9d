package cpucache

import (
	"reflect"
	"testing"
)

func TestFollowFieldFindsOnlyAPointerInAnInterface(t *testing.T) {
	type inner struct{ pointer, number, empty any }
	target := new([100]byte)
	root := reflect.ValueOf(&struct{ nested inner }{inner{pointer: target, number: 1, empty: nil}})
	next, region := FollowField(root, "nested", "pointer")
	if expected := GetRegion(target); region != expected || next.Pointer() != expected.start {
		t.Errorf("region = %v, expected %v", region, expected)
	}
	for _, path := range [][]string{{"nested"}, {"nested", "number"}, {"nested", "empty"}, {"missing"}, {"missing", "pointer"}, {"nested", "pointer", "field"}} {
		next, region := FollowField(root, path...)
		if _, nextRegion := FollowField(next, "field"); region != (Region{}) || nextRegion != (Region{}) {
			t.Errorf("regions of %v = %v and %v, expected empty ones", path, region, nextRegion)
		}
	}
}
