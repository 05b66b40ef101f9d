package certs

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
)

// LoadAuthorities reads a PEM file of trusted authorities, for a client's tls.Config.RootCAs.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	bundle, err := readPEMFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the CA file: %w", err)
	}
	authorities, err := parseAuthorities(bundle)
	if err != nil {
		return nil, fmt.Errorf("CA file %q: %w", path, err)
	}
	return authorities, nil
}

// readPEMFile removes byte order marks, because the PEM decoder silently skips a block that follows one.
func readPEMFile(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

// parseAuthorities fails if bundle has a certificate that AppendCertsFromPEM silently skips, unless it is commented out.
func parseAuthorities(bundle []byte) (*x509.CertPool, error) {
	authorities, validCount := x509.NewCertPool(), 0
	for offset := 0; offset < len(bundle); {
		block, rest := pem.Decode(bundle[offset:])
		startOffset, endOffset := len(bundle), len(bundle)
		if block != nil {
			endOffset -= len(rest)
			startOffset = bytes.LastIndex(bundle[:endOffset], []byte("-----BEGIN "))
		}
		for line := range bytes.Lines(bundle[offset:startOffset]) {
			if hasCertificateMarker(line) {
				return nil, newCertificateError(bundle[:offset], errors.New("malformed PEM block"))
			}
			offset += len(line)
		}
		if offset = endOffset; !hasCertificateMarker(bundle[startOffset:endOffset]) {
			continue
		}
		if _, err := x509.ParseCertificate(block.Bytes); err != nil {
			return nil, newCertificateError(bundle[:startOffset], err)
		}
		if !authorities.AppendCertsFromPEM(pem.EncodeToMemory(block)) {
			return nil, newCertificateError(bundle[:startOffset], errors.New("expected a PEM block of type CERTIFICATE without headers"))
		}
		validCount++
	}
	if validCount == 0 {
		return nil, errors.New("no PEM certificate")
	}
	return authorities, nil
}

func hasCertificateMarker(text []byte) bool {
	text = bytes.ReplaceAll(text, []byte{0}, nil) // The markers of a block in UTF-16 count too.
	return bytes.Contains(text, []byte(" CERTIFICATE--")) && !bytes.HasPrefix(bytes.TrimSpace(text), []byte("#"))
}

func newCertificateError(precedingText []byte, cause error) error {
	return fmt.Errorf("invalid certificate at line %d: %w", bytes.Count(precedingText, []byte("\n"))+1, cause)
}
