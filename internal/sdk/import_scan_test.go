package sdk

import (
	"strings"
	"testing"
)

// A node calls IsImportKey for up to 65,536 records of one request, whose sender chooses importID.
func TestIsImportKeyDoesNotCopyTheImportID(t *testing.T) {
	importID := strings.Repeat("x", 11000)
	var isMatch bool
	allocationCount := testing.AllocsPerRun(100, func() { isMatch = IsImportKey("import/x/0/0", importID) })
	if isMatch || allocationCount != 0 {
		t.Errorf("isMatch = %t and allocationCount = %v, expected false and 0", isMatch, allocationCount)
	}
}
