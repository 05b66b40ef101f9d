//go:build !unix

package clientcore

import "net"

func hasUnreadBytes(*net.TCPConn) bool { return false }
