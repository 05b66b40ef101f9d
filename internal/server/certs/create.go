// Package certs creates a cluster's TLS certificates, and loads them with reload.
//
// A TLS directory holds PEM files: ca.crt (one or more trusted authorities), node.crt and node.key.
// The authority's directory holds ca.crt and ca.key.
package certs

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

// The names of the files.
const (
	CAFileName          = "ca.crt"
	CAKeyFileName       = "ca.key"
	CertificateFileName = "node.crt"
	KeyFileName         = "node.key"
)

const (
	// DefaultLifetime is the validity of a node's certificate.
	DefaultLifetime = 365 * 24 * time.Hour

	authorityLifetime = 10 * DefaultLifetime
	maxClockSkew      = time.Hour
)

// Options configures Create.
type Options struct {
	Directory   string
	CADirectory string        // Default: Directory.
	Hosts       []string      // The DNS names and IP addresses at which the node is reached.
	Lifetime    time.Duration // Default: DefaultLifetime.
}

// Create writes a new node certificate and key, replacing earlier ones. It creates the authority
// if options.CADirectory has none.
func Create(options Options) error {
	if len(options.Hosts) == 0 {
		return errors.New("hosts is empty: expected the node's DNS names or IP addresses")
	}
	caDirectory := cmp.Or(options.CADirectory, options.Directory)
	if err := errors.Join(os.MkdirAll(options.Directory, 0o700), os.MkdirAll(caDirectory, 0o700)); err != nil {
		return err
	}
	authority, err := loadOrCreateAuthority(caDirectory)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "fairlog node"},
		NotAfter:    time.Now().Add(cmp.Or(options.Lifetime, DefaultLifetime)),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range options.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return fmt.Errorf("host is %q: expected a DNS name or an IP address, without a port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := addTrustedAuthority(filepath.Join(options.Directory, CAFileName), authority.Leaf); err != nil {
		return err
	}
	return issueCertificate(template, &authority, filepath.Join(options.Directory, CertificateFileName), filepath.Join(options.Directory, KeyFileName))
}

func loadOrCreateAuthority(directory string) (tls.Certificate, error) {
	certificatePath, keyPath := filepath.Join(directory, CAFileName), filepath.Join(directory, CAKeyFileName)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		template := &x509.Certificate{
			Subject:  pkix.Name{CommonName: "fairlog authority " + rand.Text()[:8]},
			NotAfter: time.Now().Add(authorityLifetime),
			KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}
		if err := issueCertificate(template, nil, certificatePath, keyPath); err != nil {
			return tls.Certificate{}, err
		}
	}
	authority, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load the certificate authority in %q: %w", directory, err)
	}
	return authority, nil
}

// addTrustedAuthority adds authority to the bundle at path, and keeps the bundle's other authorities.
func addTrustedAuthority(path string, authority *x509.Certificate) error {
	bundle, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		if string(block.Bytes) == string(authority.Raw) {
			return nil
		}
	}
	return replaceFile(path, append(encodePEM("CERTIFICATE", authority.Raw), bundle...), 0o644)
}

// issueCertificate writes a new key and its certificate, which is self-signed if authority is nil.
func issueCertificate(template *x509.Certificate, authority *tls.Certificate, certificatePath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-maxClockSkew)
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return fmt.Errorf("create certificate %q: %w", certificatePath, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := replaceFile(keyPath, encodePEM("PRIVATE KEY", encodedKey), 0o600); err != nil {
		return err
	}
	return replaceFile(certificatePath, encodePEM("CERTIFICATE", certificate), 0o644)
}

func encodePEM(blockType string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data})
}

// replaceFile never exposes a partial file, or a key with wider permissions than mode.
func replaceFile(path string, data []byte, mode os.FileMode) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}
