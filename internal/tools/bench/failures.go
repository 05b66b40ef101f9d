package bench

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// maxFailuresPerKind bounds the messages that a failureList keeps for each format string.
const maxFailuresPerKind = 5

// failureList collects the reasons for which a run fails. It is safe for concurrent use.
type failureList struct {
	mutex          sync.Mutex
	messages       map[string][]string // By format.
	countsByFormat map[string]int
}

func (f *failureList) addf(format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.messages == nil {
		f.messages, f.countsByFormat = map[string][]string{}, map[string]int{}
	}
	if f.countsByFormat[format]++; f.countsByFormat[format] <= maxFailuresPerKind {
		f.messages[format] = append(f.messages[format], fmt.Sprintf(format, arguments...))
	}
}

func (f *failureList) getMessages() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var messages []string
	for _, format := range slices.Sorted(maps.Keys(f.messages)) {
		messages = append(messages, f.messages[format]...)
		if omittedCount := f.countsByFormat[format] - maxFailuresPerKind; omittedCount > 0 {
			messages[len(messages)-1] += fmt.Sprintf(" (and %d more of this kind)", omittedCount)
		}
	}
	return messages
}
