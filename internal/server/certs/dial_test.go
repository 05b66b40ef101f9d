package certs

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/sdk"
)

func TestNodeVerifiesTheAddressThatItDials(t *testing.T) {
	caDirectory, otherDirectory := t.TempDir(), t.TempDir()
	own := createStore(t, t.TempDir(), caDirectory)
	if err := Create(Options{Directory: otherDirectory, CADirectory: caDirectory, Hosts: []string{"192.0.2.1"}}); err != nil {
		t.Fatal(err)
	}
	other, err := Open(otherDirectory)
	if err != nil {
		t.Fatal(err)
	}
	for store, isAccepted := range map[*Store]bool{own: true, other: false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		client, err := sdk.New(t.Context(), sdk.Config{
			Endpoints: []string{listener.Addr().String()}, Token: "token", TLS: own.GetPeerClientConfig(),
		})
		if err != nil {
			t.Fatal(err)
		}
		go func() { _, _ = client.Read(t.Context(), sdk.ReadRequest{Tenant: "alpha"}) }()
		socket, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		_ = socket.SetDeadline(time.Now().Add(time.Minute))
		if err := tls.Server(socket, store.GetClientFacingConfig()).Handshake(); (err == nil) != isAccepted {
			t.Errorf("handshake error = %v, expected acceptance %v", err, isAccepted)
		}
		_, _, _ = socket.Close(), listener.Close(), client.Close()
	}
}
