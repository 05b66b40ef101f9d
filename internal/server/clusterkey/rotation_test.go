package clusterkey

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func createFile(t *testing.T) (path string, first Key) {
	path = filepath.Join(t.TempDir(), "cluster.key")
	if err := Generate(path); err != nil {
		t.Fatal(err)
	}
	return path, must(Load(path))
}

func TestRotationKeepsTheIdentityAndDropsTheOldSecret(t *testing.T) {
	path, first := createFile(t)
	link := path + ".link"
	if err := os.Symlink(path, link); err != nil {
		t.Fatal(err)
	}
	must(UpdateFile(link, (*File).AddKey))
	must(UpdateFile(link, func(file *File) (*File, error) { return file.RetireKey(first.id) }))
	file, text := must(LoadFile(path)), string(must(os.ReadFile(path)))
	second := file.GetNewestKey()
	if second.identity != first.identity || second.secret == first.secret || second.IsFirst() || !file.HasRetired(first.id) {
		t.Errorf("file after the rotation = %s, expected another secret with the identity of %v", text, first)
	}
	if mode := must(os.Stat(path)).Mode(); strings.Contains(text, hex.EncodeToString(first.secret[:])) || mode != 0o600 {
		t.Errorf("the file has mode %v and content %s, expected 0600 and no retired secret", mode, text)
	}
	if _, err := file.RetireKey(second.id); err == nil {
		t.Error("RetireKey removed the only key")
	}
	for index := range len(text) - 1 {
		if decodeFile(text[:index]) != nil || decodeFile(text[:index]+string(text[index]^1)+text[index+1:]) != nil {
			t.Errorf("decodeFile accepted a truncation or a flipped bit at index %d", index)
		}
	}
}

func TestFileMayHaveAByteOrderMarkAndCRLF(t *testing.T) {
	text := must(NewFile(New()).AddKey()).encode()
	if file := decodeFile("\ufeff" + text + "\r\n"); file == nil || file.encode() != text {
		t.Errorf("decodeFile = %v, expected the keys of the plain text", file)
	}
}

func TestConcurrentAdditionsLoseNoKey(t *testing.T) {
	path, _ := createFile(t)
	var additions sync.WaitGroup
	for range MaxKeyCount - 1 {
		additions.Go(func() { must(UpdateFile(path, (*File).AddKey)) })
	}
	additions.Wait()
	if _, err := UpdateFile(path, (*File).AddKey); err == nil || len(must(LoadFile(path)).keys) != MaxKeyCount {
		t.Errorf("addition to a full file = %v, expected an error and %d keys", err, MaxKeyCount)
	}
}

func TestRingCombinesTheFileAndTheMetadata(t *testing.T) {
	oldFile := NewFile(New())
	bothFile := must(oldFile.AddKey())
	oldID, newID := bothFile.keys[0].id, bothFile.keys[1].id
	newFile := must(bothFile.RetireKey(oldID))
	activated := &metadatapb.KeyStates{ActiveId: uint64(newID)}
	retired := &metadatapb.KeyStates{ActiveId: uint64(newID), RetiredIds: []uint64{uint64(oldID)}}
	suspension := &metadatapb.TokenSuspension{KeyIds: []uint64{uint64(oldID)}}
	for name, test := range map[string]struct {
		ring          *Ring
		activeID      ID // 0 for an unusable ring.
		isOldAccepted bool
	}{
		"added":                   {NewRing(bothFile, nil, nil), oldID, true},
		"activated":               {NewRing(bothFile, activated, nil), newID, true},
		"retired in the metadata": {NewRing(bothFile, retired, nil), newID, false},
		"retired in the file":     {NewRing(newFile, &metadatapb.KeyStates{ActiveId: uint64(oldID)}, nil), newID, false},
		"suspended":               {NewRing(bothFile, nil, suspension), newID, false},
		"old file, suspended":     {NewRing(oldFile, nil, suspension), 0, false},
		"old file, activated":     {NewRing(oldFile, activated, nil), 0, true},
		"old file, retired":       {NewRing(oldFile, retired, nil), 0, false},
	} {
		activeID := test.ring.GetActiveKey().id
		if test.ring.CheckUsable() != nil {
			activeID = 0
		}
		if isAccepted := test.ring.IsAccepted(oldID); activeID != test.activeID || isAccepted != test.isOldAccepted {
			t.Errorf("%s: active key = %s and IsAccepted(old key) = %t, expected %s and %t", name, activeID, isAccepted, test.activeID, test.isOldAccepted)
		}
	}
}

func TestReloadKeepsTheKeysIfTheFileIsUnusable(t *testing.T) {
	path, first := createFile(t)
	file := must(UpdateFile(path, (*File).AddKey))
	states := &metadatapb.KeyStates{ActiveId: uint64(file.GetNewestKey().id)}
	store := NewStore(file, func() (*metadatapb.KeyStates, *metadatapb.TokenSuspension) { return states, nil })
	for expected, text := range map[string]string{"damaged": "", "another cluster": NewFile(New()).encode(), "active key": NewFile(first).encode()} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if isChanged, _ := store.ReloadFile(path); isChanged || store.GetRing().File != file || !strings.Contains(store.GetFileError().Error(), expected) {
			t.Errorf("ReloadFile = %t, %v, expected no change and %q", isChanged, store.GetFileError(), expected)
		}
	}
}
