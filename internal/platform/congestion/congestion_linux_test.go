package congestion_test

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hollowmere/fairlog/internal/platform/congestion"
	"github.com/hollowmere/fairlog/internal/platform/dialer"
)

func getAlgorithm(t *testing.T, socket net.Conn) (algorithm string) {
	t.Helper()
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		algorithm, optionErr = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	if err != nil || optionErr != nil {
		t.Fatal(err, optionErr)
	}
	return algorithm
}

func TestDialedAndAcceptedSocketsKeepAnyDefaultButBBR(t *testing.T) {
	content, err := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	if err != nil {
		t.Skipf("the default algorithm is unknown: %v", err)
	}
	expected := strings.TrimSpace(string(content))
	if strings.HasPrefix(expected, "bbr") {
		expected = "reno"
	}
	listener, err := congestion.ListenWithoutBBR("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	dialed, err := dialer.Default.DialAddress(t.Context(), listener.Addr().String(), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = dialed.Close() }()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = accepted.Close() }()
	for name, socket := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		if actual := getAlgorithm(t, socket); actual != expected {
			t.Errorf("algorithm of the %s socket = %q, expected %q", name, actual, expected)
		}
	}
}
