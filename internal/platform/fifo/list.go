package fifo

// Link is the field through which an element is in at most one List.
type Link[Element any] struct {
	previous, next *Link[Element]
	element        *Element
}

func (l *Link[Element]) getElement() *Element {
	if l == nil {
		return nil
	}
	return l.element
}

// GetNext returns the following element of the list, or nil.
func (l *Link[Element]) GetNext() *Element { return l.next.getElement() }

// List is an intrusive queue that sums the sizes of its elements. The zero value is empty.
type List[Element any] struct {
	first, last *Link[Element]
	SizeBytes   int
	TotalBytes  *int // A sum of SizeBytes over several lists, or nil.
}

// IsEmpty reports whether the list has no element.
func (l *List[Element]) IsEmpty() bool { return l.first == nil }

// GetFirst returns the oldest element, or nil.
func (l *List[Element]) GetFirst() *Element { return l.first.getElement() }

// GetLast returns the newest element, or nil.
func (l *List[Element]) GetLast() *Element { return l.last.getElement() }

// PushElement appends element, whose field link is in no list.
func (l *List[Element]) PushElement(element *Element, link *Link[Element], sizeBytes int) {
	*link = Link[Element]{previous: l.last, element: element}
	if l.last == nil {
		l.first = link
	} else {
		l.last.next = link
	}
	l.last = link
	l.addBytes(sizeBytes)
}

// MoveToFront makes the element with link, which is in the list, the first one.
func (l *List[Element]) MoveToFront(link *Link[Element]) {
	if first := l.first; first != link {
		l.RemoveElement(link, 0)
		l.first, link.next, first.previous = link, first, link
	}
}

// RemoveElement removes the element that was pushed with link and sizeBytes.
func (l *List[Element]) RemoveElement(link *Link[Element], sizeBytes int) {
	if link.previous == nil {
		l.first = link.next
	} else {
		link.previous.next = link.next
	}
	if link.next == nil {
		l.last = link.previous
	} else {
		link.next.previous = link.previous
	}
	link.previous, link.next = nil, nil
	l.addBytes(-sizeBytes)
}

func (l *List[Element]) addBytes(sizeBytes int) {
	l.SizeBytes += sizeBytes
	if l.TotalBytes != nil {
		*l.TotalBytes += sizeBytes
	}
}
