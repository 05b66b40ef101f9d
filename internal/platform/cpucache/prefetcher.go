package cpucache

import "unsafe"

const lineBytes = 64

// Prefetcher collects cache lines, and prefetches them in one tight loop. A prefetch that misses the TLB holds up
// all later instructions, so only those that follow each other closely overlap. The zero value is empty.
type Prefetcher struct {
	count     int
	addresses [256]uintptr // A prefetch never faults, so these need not keep their objects alive.
}

// AddValue adds *value, unless value is nil, to the next Run of p.
func AddValue[Value any](p *Prefetcher, value *Value) {
	p.addRange(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// AddPrefix adds the first sizeBytes of *value. Unlike the address of a field, it does not load *value to check for nil.
func AddPrefix[Value any](p *Prefetcher, value *Value, sizeBytes uintptr) {
	p.addRange(uintptr(unsafe.Pointer(value)), sizeBytes)
}

// AddString adds the bytes of text to the next Run of p.
func AddString(p *Prefetcher, text string) {
	p.addRange(uintptr(unsafe.Pointer(unsafe.StringData(text))), uintptr(len(text)))
}

// AddSlice adds the elements of values to the next Run of p.
func AddSlice[Value any](p *Prefetcher, values []Value) {
	p.addRange(uintptr(unsafe.Pointer(unsafe.SliceData(values))), uintptr(len(values))*unsafe.Sizeof(values[0]))
}

func (p *Prefetcher) addRange(start, sizeBytes uintptr) {
	for address := start &^ (lineBytes - 1); start != 0 && address < start+sizeBytes; address += lineBytes {
		if p.count == len(p.addresses) {
			p.Run()
		}
		p.addresses[p.count] = address
		p.count++
	}
}

// Run prefetches what has been added.
func (p *Prefetcher) Run() {
	if p.count > 0 {
		prefetchLines(&p.addresses[0], p.count)
		p.count = 0
	}
}
