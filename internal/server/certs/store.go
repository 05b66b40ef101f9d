package certs

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

const reloadInterval = 2 * time.Second

// Store holds the content of a TLS directory. Its configurations use the newest valid content for
// each new connection. It is safe for concurrent use.
type Store struct {
	directory string
	current   atomic.Pointer[material]
}

type material struct {
	files       [3]string
	authorities *x509.CertPool
	certificate tls.Certificate
	expireTime  time.Time
}

// Open loads a TLS directory.
func Open(directory string) (*Store, error) {
	store := &Store{directory: directory}
	if _, err := store.Reload(); err != nil {
		return nil, err
	}
	return store, nil
}

// Reload reads the directory again. The new certificate must cover each of addresses that the previous one covers.
// After an error, the previous content stays in use.
func (s *Store) Reload(addresses ...string) (changed bool, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("load TLS directory %q: %w", s.directory, err)
		}
	}()
	loaded := new(material)
	for index, name := range []string{CAFileName, CertificateFileName, KeyFileName} {
		data, err := readPEMFile(filepath.Join(s.directory, name))
		if err != nil {
			return false, err
		}
		loaded.files[index] = string(data)
	}
	if current := s.current.Load(); current != nil && current.files == loaded.files {
		return false, nil
	}
	if loaded.authorities, err = parseAuthorities([]byte(loaded.files[0])); err != nil {
		return false, fmt.Errorf("%s: %w", CAFileName, err)
	}
	if loaded.certificate, err = tls.X509KeyPair([]byte(loaded.files[1]), []byte(loaded.files[2])); err != nil {
		return false, err
	}
	var chain []*x509.Certificate
	for _, encoded := range loaded.certificate.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return false, err
		}
		chain = append(chain, certificate)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		paths, err := loaded.findPaths(chain, usage, "")
		if err != nil {
			return false, fmt.Errorf("verify %s against %s: %w", CertificateFileName, CAFileName, err)
		}
		loaded.expireTime = findExpireTime(paths)
	}
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address) // An invalid address has the empty host, which no certificate covers.
		if err := chain[0].VerifyHostname(host); err != nil && s.current.Load().certificate.Leaf.VerifyHostname(host) == nil {
			return false, fmt.Errorf("%s no longer covers the node's address %s: %w", CertificateFileName, address, err)
		}
	}
	s.current.Store(loaded)
	return true, nil
}

// findExpireTime returns the time after which each of paths has an expired certificate.
func findExpireTime(paths [][]*x509.Certificate) (expireTime time.Time) {
	for _, path := range paths {
		earliest := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if earliest.NotAfter.After(expireTime) {
			expireTime = earliest.NotAfter
		}
	}
	return expireTime
}

// GetExpireTime returns the time at which the node's certificate, or its authority, expires.
func (s *Store) GetExpireTime() time.Time { return s.current.Load().expireTime }

// WatchDirectory reloads the directory every few seconds until ctx ends. listAddresses returns the node's addresses.
func (s *Store) WatchDirectory(ctx context.Context, logger *slog.Logger, listAddresses func() []string) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for loggedError := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		changed, err := s.Reload(listAddresses()...)
		if err != nil && err.Error() != loggedError {
			loggedError = err.Error()
			logger.Error("TLS reload failed; the previous certificates stay in use", "error", err)
		} else if changed {
			loggedError = ""
			logger.Info("TLS certificates reloaded", "expire_time", s.GetExpireTime())
		}
	}
}

// GetClientFacingConfig returns the configuration of the gRPC and HTTP listeners.
func (s *Store) GetClientFacingConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &s.current.Load().certificate, nil },
	}
}

// GetPeerServerConfig returns the configuration of the peer listener, which requires a node's certificate.
func (s *Store) GetPeerServerConfig() *tls.Config {
	config := s.GetClientFacingConfig()
	config.MinVersion, config.ClientAuth = tls.VersionTLS13, tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return s.current.Load().verifyChain(state.PeerCertificates, x509.ExtKeyUsageClientAuth, "")
	}
	return config
}

// GetPeerClientConfig returns the configuration with which a node dials other nodes. It checks a
// dialed DNS name against the certificate, and after tlshost.BindHost also a dialed IP address.
func (s *Store) GetPeerClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &s.current.Load().certificate, nil
		},
		// RootCAs cannot change after the first use, so VerifyConnection replaces the built-in check.
		InsecureSkipVerify: true, //nolint:gosec // See above.
		VerifyConnection: func(state tls.ConnectionState) error {
			return s.current.Load().verifyChain(state.PeerCertificates, x509.ExtKeyUsageServerAuth, state.ServerName)
		},
	}
}

// GetAuthorities returns the trusted authorities, for a client's tls.Config.RootCAs.
func (s *Store) GetAuthorities() *x509.CertPool { return s.current.Load().authorities }

func (m *material) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage, dnsName string) error {
	_, err := m.findPaths(chain, usage, dnsName)
	return err
}

// findPaths returns the valid paths from the first certificate of chain to a trusted authority.
func (m *material) findPaths(chain []*x509.Certificate, usage x509.ExtKeyUsage, dnsName string) ([][]*x509.Certificate, error) {
	if len(chain) == 0 {
		return nil, errors.New("the peer presented no certificate")
	}
	options := x509.VerifyOptions{Roots: m.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}, DNSName: dnsName}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return chain[0].Verify(options)
}
