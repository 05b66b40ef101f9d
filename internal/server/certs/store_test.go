package certs

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func createStore(t *testing.T, directory, caDirectory string) *Store {
	t.Helper()
	if err := Create(Options{Directory: directory, CADirectory: caDirectory, Hosts: []string{"localhost", "127.0.0.1"}}); err != nil {
		t.Fatal(err)
	}
	store, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// runHandshake returns the serial number of the server's certificate, and the errors of both sides.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config, serverName string) (string, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	serverErrors := make(chan error)
	go func() {
		socket, err := listener.Accept()
		if err == nil {
			err = errors.Join(tls.Server(socket, serverConfig).Handshake(), socket.Close())
		}
		serverErrors <- err
	}()
	clientConfig = clientConfig.Clone()
	clientConfig.ServerName = serverName
	connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
	if err != nil {
		return "", errors.Join(err, <-serverErrors)
	}
	defer func() { _ = connection.Close() }()
	return connection.ConnectionState().PeerCertificates[0].SerialNumber.String(), <-serverErrors
}

func TestPeersRequireCertificatesOfTheirAuthority(t *testing.T) {
	caDirectory := t.TempDir()
	first, second, foreign := createStore(t, t.TempDir(), caDirectory), createStore(t, t.TempDir(), caDirectory), createStore(t, t.TempDir(), "")
	application := &tls.Config{RootCAs: first.GetAuthorities()}
	foreignClient := application.Clone()
	foreignClient.GetClientCertificate = foreign.GetPeerClientConfig().GetClientCertificate
	for _, test := range []struct {
		name           string
		server, client *tls.Config
		serverName     string
		isAccepted     bool
	}{
		{"peer by name", first.GetPeerServerConfig(), second.GetPeerClientConfig(), "localhost", true},
		{"peer by address", first.GetPeerServerConfig(), second.GetPeerClientConfig(), "127.0.0.1", true},
		{"application", first.GetClientFacingConfig(), application, "127.0.0.1", true},
		{"wrong name", first.GetPeerServerConfig(), second.GetPeerClientConfig(), "other.invalid", false},
		{"foreign server", foreign.GetClientFacingConfig(), second.GetPeerClientConfig(), "127.0.0.1", false},
		{"foreign client", first.GetPeerServerConfig(), foreignClient, "localhost", false},
		{"peer without a certificate", first.GetPeerServerConfig(), application, "localhost", false},
	} {
		if _, err := runHandshake(t, test.server, test.client, test.serverName); (err == nil) != test.isAccepted {
			t.Errorf("%s: handshake error = %v, expected acceptance %v", test.name, err, test.isAccepted)
		}
	}
}

func TestReloadAppliesValidFilesAndKeepsThemAfterAnError(t *testing.T) {
	directory := t.TempDir()
	store := createStore(t, directory, "")
	serverConfig, clientConfig := store.GetPeerServerConfig(), store.GetPeerClientConfig()
	original, _ := runHandshake(t, serverConfig, clientConfig, "localhost")
	createStore(t, directory, t.TempDir()) // A new authority too.
	if changed, err := store.Reload(); !changed || err != nil {
		t.Fatalf("Reload = %v, %v, expected a change", changed, err)
	}
	if err := os.WriteFile(filepath.Join(directory, KeyFileName), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := store.Reload(); err == nil || !strings.Contains(err.Error(), directory) {
		t.Errorf("Reload of an empty key = %v, expected an error that names the directory", err)
	}
	if renewed, err := runHandshake(t, serverConfig, clientConfig, "localhost"); err != nil || renewed == original {
		t.Errorf("serial number = %s, error = %v, expected another than %s", renewed, err, original)
	}
}

func TestReloadKeepsACertificateWhoseRenewalLacksAnAddressInUse(t *testing.T) {
	directory := t.TempDir()
	store := createStore(t, directory, "")
	if err := Create(Options{Directory: directory, CADirectory: t.TempDir(), Hosts: []string{"other.example.com"}}); err != nil {
		t.Fatal(err)
	}
	if _, err := store.Reload("localhost:7400"); err == nil || !strings.Contains(err.Error(), "localhost:7400") {
		t.Errorf("Reload = %v, expected an error that names the address", err)
	}
	if changed, err := store.Reload("other.example.com:7400", "uncovered.example.com:7401", ""); !changed || err != nil {
		t.Errorf("Reload after a change of addresses = %v, %v, expected a change", changed, err)
	}
}

func TestByteOrderMarkHidesNoAuthority(t *testing.T) {
	ownDirectory, otherDirectory := t.TempDir(), t.TempDir()
	own, other := createStore(t, ownDirectory, t.TempDir()), createStore(t, otherDirectory, t.TempDir())
	var bundle []byte
	for _, directory := range []string{otherDirectory, ownDirectory} {
		authority, err := os.ReadFile(filepath.Join(directory, CAFileName))
		if err != nil {
			t.Fatal(err)
		}
		bundle = append(bundle, authority...)
	}
	for directory, store := range map[string]*Store{ownDirectory: own, otherDirectory: other} {
		writeErr := os.WriteFile(filepath.Join(directory, CAFileName), append([]byte("\ufeff"), bundle...), 0o600)
		if _, err := store.Reload(); err != nil || writeErr != nil {
			t.Fatal(errors.Join(writeErr, err))
		}
	}
	if _, err := runHandshake(t, own.GetPeerServerConfig(), other.GetPeerClientConfig(), "localhost"); err != nil {
		t.Errorf("handshake error = %v, expected trust in both authorities", err)
	}
}

func TestReloadRefusesABundleWithADamagedAuthority(t *testing.T) {
	directory := t.TempDir()
	store, path := createStore(t, directory, t.TempDir()), filepath.Join(directory, CAFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	authority := string(data)
	for added, isValid := range map[string]bool{
		"# ----- comment\n" + strings.ReplaceAll(authority, "\n", "\r\n"): true,

		"  " + authority:                          false,
		authority[:200]:                           false,
		authority[200:]:                           false,
		authority[:40] + authority[44:]:           false,
		strings.TrimSpace(authority) + authority:  false,
		strings.ReplaceAll(authority, "", "\x00"): false,
	} {
		if err := os.WriteFile(path, []byte(authority+added), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := store.Reload(); (err == nil) != isValid {
			t.Errorf("Reload() = %v after adding %.40q, expected success = %v", err, added, isValid)
		}
		if _, err := Open(directory); (err == nil) != isValid {
			t.Errorf("Open() = %v after adding %.40q, expected success = %v", err, added, isValid)
		}
	}
}

func TestReloadAcceptsACommentedOutAuthority(t *testing.T) {
	directory := t.TempDir()
	store, path := createStore(t, directory, t.TempDir()), filepath.Join(directory, CAFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	comment := "#" + strings.ReplaceAll(string(data), "\n", "\n # ") + "\n"
	if err := os.WriteFile(path, append([]byte(comment), data...), 0o600); err != nil {
		t.Fatal(err)
	}
	if changed, err := store.Reload(); !changed || err != nil {
		t.Errorf("Reload() = %v, %v, expected true, nil", changed, err)
	}
}
