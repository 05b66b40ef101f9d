// Package clusterkey reads and writes the secret that every node of a cluster shares, and derives
// the cluster's ID and its other secrets from it with HKDF-SHA256.
//
// Format version 1 is one line of text:
//
//	fairlog-cluster-key-v1:SECRET:CHECKSUM
//
// SECRET is 32 random bytes and CHECKSUM is their CRC-32 (IEEE), both in hexadecimal.
package clusterkey

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
)

const (
	formatPrefix = "fairlog-cluster-key-v1:"
	secretBytes  = 32
	maxFileBytes = 1024
)

// Key is a cluster's root secret.
type Key struct {
	secret [secretBytes]byte
}

// New returns a random key.
func New() Key {
	var key Key
	_, _ = rand.Read(key.secret[:])
	return key
}

// Generate writes a random key to a new file with mode 0600. It fails if path exists.
func Generate(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create cluster key file: %w", err)
	}
	_, err = file.WriteString(New().encode() + "\n")
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write cluster key file: %w", err), os.Remove(path))
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("sync cluster key directory: %w", err)
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Load reads the key in the file at path.
func Load(path string) (Key, error) {
	file, err := os.Open(path)
	if err != nil {
		return Key{}, fmt.Errorf("read cluster key file: %w", err)
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(file, maxFileBytes))
	if err != nil {
		return Key{}, fmt.Errorf("read cluster key file: %w", err)
	}
	key, ok := decode(string(text))
	if !ok {
		return Key{}, fmt.Errorf("cluster key file %q is damaged or was not written by \"fairlog key create\"", path)
	}
	return key, nil
}

func (k Key) encode() string {
	return fmt.Sprintf("%s%x:%08x", formatPrefix, k.secret, crc32.ChecksumIEEE(k.secret[:]))
}

func decode(text string) (Key, bool) {
	text = strings.TrimSpace(text)
	hexSecret, _, _ := strings.Cut(strings.TrimPrefix(text, formatPrefix), ":")
	secret, err := hex.DecodeString(hexSecret)
	if err != nil || len(secret) != secretBytes {
		return Key{}, false
	}
	key := Key{secret: [secretBytes]byte(secret)}
	return key, key.encode() == text
}

func (k Key) deriveSecret(purpose string, sizeBytes int) []byte {
	secret, err := hkdf.Key(sha256.New, k.secret[:], nil, "fairlog v1 "+purpose, sizeBytes)
	if err != nil {
		panic(fmt.Sprintf("derive %d bytes for %q: %v", sizeBytes, purpose, err))
	}
	return secret
}

// GetClusterID returns the cluster's ID, which is not secret.
func (k Key) GetClusterID() [16]byte { return [16]byte(k.deriveSecret("cluster id", 16)) }

// GetPeerSecret returns the secret with which nodes authenticate each other.
func (k Key) GetPeerSecret() []byte { return k.deriveSecret("peer", 32) }

// GetHashSecret returns the key of the idempotency key hash.
func (k Key) GetHashSecret() [16]byte { return [16]byte(k.deriveSecret("key hash", 16)) }

// GetTokenSecret returns the secret that signs tokens.
func (k Key) GetTokenSecret() []byte { return k.deriveSecret("token", 32) }

// String keeps the secret out of logs.
func (k Key) String() string { return fmt.Sprintf("key of cluster %x", k.GetClusterID()) }
