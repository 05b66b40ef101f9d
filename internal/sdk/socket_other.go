//go:build !unix

package sdk

import "net"

func hasUnreadBytes(*net.TCPConn) bool { return false }
