package main

import (
	"strings"
)

// readOutput runs commandLine, and returns its stdout and stderr, whatever its exit code.
func (r *commandRunner) readOutput(commandLine, input string) string {
	process := r.newProcess(commandLine)
	process.Stdin = strings.NewReader(input)
	output, _ := process.CombinedOutput()
	return string(output)
}
