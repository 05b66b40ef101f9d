package importer

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestImportDoesNotContinueAfterDiscardedRecords(t *testing.T) {
	for _, lines := range [][]string{{"a"}, {"a", "b"}} {
		node := mocknode.Start(t, mocknode.Options{})
		pipe, result := startPipeImport(t, node)
		for index, line := range lines {
			writeLineAndWait(t, pipe, line, node, index+1)
		}
		node.DiscardRecords(uint64(len(lines) - 1))
		fmt.Fprintln(pipe, "last")
		_ = pipe.Close()
		if _, ok := errors.AsType[*client.PositionDiscardedError](<-result); !ok {
			t.Errorf("import of %q succeeded or failed otherwise, expected a PositionDiscardedError", lines)
		}
		lines = append(lines, "last")
		requireImportError(t, node, strings.Join(lines, "\n")+"\n", nil)
		checkRecords(t, node, lines...)
	}
}

func TestIdleImportIsSupersededEvenAfterItsFenceHasExpired(t *testing.T) {
	for _, isResumed := range []bool{true, false} {
		t.Run(fmt.Sprint("isResumed=", isResumed), func(t *testing.T) {
			t.Parallel()
			node := mocknode.Start(t, mocknode.Options{})
			pipe, result := startPipeImport(t, node)
			writeLineAndWait(t, pipe, "a", node, 1)
			waitForMarker(t, node)
			expected := ErrSuperseded
			if isResumed {
				requireImportError(t, node, "a\nb\n", nil)
			} else {
				expected = nil
				node.ExpireKey(markerKey, time.Now())
			}
			node.ExpireKey("import/test/0/0", time.Now())
			node.ExpireKey("import/test/0/1", time.Now())
			time.Sleep(maxUncheckedIdleTime)
			_, _ = io.WriteString(pipe, "b\n")
			_ = pipe.Close()
			if err := <-result; !errors.Is(err, expected) {
				t.Errorf("idle import = %v, expected %v", err, expected)
			}
			checkRecords(t, node, "a", "b")
		})
	}
}
