package keyindex

import "testing"

// Log 2 imports a page of log 1 for each page that is exported from it.
func TestExportPresentEndsBesideARunningImport(t *testing.T) {
	const pageBytes, presentPageCount = 4096, 20
	f := newFixture(t, Options{})
	f.putKeys(1, 0, 30_000)
	f.checkpointAndMerge()
	var importCursor []byte
	importPage := func() (hashes []Hash) {
		page, nextCursor, err := f.exportPage(1, 0, importCursor, pageBytes)
		if err != nil || nextCursor == nil || f.Import(2, page) != nil {
			t.Fatalf("the import ended with error %v before the export", err)
		}
		importCursor = nextCursor
		f.checkpointAndMerge()
		_ = visitPage(page, func(current *entry, _ *bounds) { hashes = append(hashes, current.hash) })
		return hashes
	}
	missing := map[Hash]bool{}
	for range presentPageCount {
		for _, hash := range importPage() {
			missing[hash] = true
		}
	}
	var cursor []byte
	for pageCount := 1; pageCount == 1 || cursor != nil; pageCount++ {
		f.ExportPresent(2, -1, 0, cursor, pageBytes, func(page, nextCursor []byte, err error) {
			if cursor = nextCursor; err != nil || pageCount > presentPageCount+2 {
				t.Fatalf("page %d has error %v, expected about %d pages", pageCount, err, presentPageCount)
			}
			_ = visitPage(page, func(current *entry, _ *bounds) { delete(missing, current.hash) })
		})
		f.manual.RunUntilIdle()
		importPage()
	}
	if len(missing) > 0 {
		t.Fatalf("the export lacks %d keys that the log had at its start", len(missing))
	}
}
