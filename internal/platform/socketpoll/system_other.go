//go:build !linux

package socketpoll

import (
	"errors"
	"net"
)

// New fails on this system, so only openEventSet is called.

type (
	eventSet    struct{}
	eventBuffer struct{}
)

func openEventSet() (eventSet, error)                     { return eventSet{}, errors.ErrUnsupported }
func (eventSet) interruptWaits()                          {}
func (eventSet) close()                                   {}
func (eventSet) addSocket(int) error                      { return errors.ErrUnsupported }
func (eventSet) removeSocket(int)                         {}
func (eventSet) collectEvents(*eventBuffer, bool) []event { return nil }
func duplicateSocket(*net.TCPConn) (int, error)           { return 0, errors.ErrUnsupported }
func closeDescriptor(int)                                 {}
func receiveBytes(int, []byte) (int, error)               { return 0, errors.ErrUnsupported }
func sendBytes(int, []byte) (int, error)                  { return 0, errors.ErrUnsupported }
func hasUnreadBytes(int) bool                             { return false }
