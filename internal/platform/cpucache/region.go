package cpucache

import (
	"reflect"
	"unsafe"
)

// Region is the memory of an object, which it does not keep alive. The regions of a chain of objects can be prefetched
// at once, where following the chain would miss the cache for each in turn. The zero value is empty.
type Region struct{ start, sizeBytes uintptr }

// GetRegion returns the region of *value. A nil value is permitted.
func GetRegion[Value any](value *Value) Region {
	return Region{uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value)}
}

// FollowField returns the pointer in a field of the struct *pointer, and the region that it points to. The field has
// an interface type and may be unexported. fieldNames is its path. Both results are zero if there is no such field.
func FollowField(pointer reflect.Value, fieldNames ...string) (reflect.Value, Region) {
	value := reflect.Indirect(pointer)
	for _, name := range fieldNames {
		if value.Kind() != reflect.Struct {
			return reflect.Value{}, Region{}
		}
		value = value.FieldByName(name)
	}
	if value.Kind() != reflect.Interface || value.Elem().Kind() != reflect.Pointer {
		return reflect.Value{}, Region{}
	}
	return value.Elem(), Region{value.Elem().Pointer(), value.Elem().Type().Elem().Size()}
}

// AddRegions adds regions to the next Run.
func (p *Prefetcher) AddRegions(regions []Region) {
	for _, region := range regions {
		p.addRange(region.start, region.sizeBytes)
	}
}
