package clusterkey

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestGenerateWritesPrivateFileOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.key")
	if err := Generate(path); err != nil {
		t.Fatal(err)
	}
	key, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if information, _ := os.Stat(path); information.Mode().Perm() != 0o600 {
		t.Errorf("mode = %v, expected 0600", information.Mode())
	}
	if Generate(path) == nil {
		t.Error("Generate replaced an existing key")
	}
	if reloaded, _ := Load(path); reloaded != key {
		t.Error("the key changed")
	}
}

func TestLoadRefusesDamagedKey(t *testing.T) {
	path, valid := filepath.Join(t.TempDir(), "cluster.key"), NewFile(newKey([secretBytes]byte{}, nil)).encode()
	for _, text := range []string{"", valid[:len(valid)-1], strings.Replace(valid, "00", "01", 1), strings.Replace(valid, "v1", "v2", 1)} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("Load(%q) = %v, expected an error that names the file", text, err)
		}
	}
}

func TestDerivedSecretsAreDistinct(t *testing.T) {
	prefixes := map[string]bool{}
	for _, key := range []Key{New(), New()} {
		for _, secret := range []any{key.GetClusterID(), key.GetHashSecret(), key.GetPeerSecret(), key.GetTokenSecret()} {
			prefixes[fmt.Sprintf("%x", secret)[:32]] = true
		}
	}
	if actual := len(prefixes); actual != 8 {
		t.Errorf("distinct secrets = %d, expected 8", actual)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(NewFile(New()).encode())
	f.Add(must(must(NewFile(New()).AddKey()).RetireKey(1)).encode())
	f.Fuzz(func(t *testing.T, text string) {
		if file := decodeFile(text); file != nil && file.encode() != strings.TrimSpace(text) {
			t.Fatalf("decode accepted %q", text)
		}
	})
}
