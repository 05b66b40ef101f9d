package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
)

// makeLines returns lineCount lines of lineBytes each, without the line feed.
func makeLines(lineCount, lineBytes int) []byte {
	return bytes.Repeat([]byte(strings.Repeat("x", lineBytes)+"\n"), lineCount)
}

// runCommand returns a call of the CLI, whose payload is the larger of its input and its output.
func (c caller) runCommand(input []byte, arguments ...string) func() (int, error) {
	return func() (int, error) {
		var stderr strings.Builder
		command := exec.CommandContext(c.ctx, *binary, arguments...)
		command.Env = []string{"FAIRLOG_ENDPOINTS=" + c.endpoints, "FAIRLOG_TOKEN=" + c.token}
		command.Stdin, command.Stderr = bytes.NewReader(input), &stderr
		stdout, err := command.StdoutPipe()
		if err != nil {
			return 0, err
		}
		if err := command.Start(); err != nil {
			return 0, err
		}
		outputBytes, err := io.Copy(io.Discard, stdout)
		if err := errors.Join(err, command.Wait()); err != nil {
			return 0, fmt.Errorf("%w: %s", err, &stderr)
		}
		return max(len(input), int(outputBytes)), nil
	}
}
